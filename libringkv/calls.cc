// The functions of ringkv.h that the Go half executes.
#include <algorithm>
#include <array>

#include "future.hh"
#include "queue.hh"
#include "table.hh"

using namespace ringkv;

struct ringkv_client {
    uintptr_t handle;
};

struct ringkv_writer {
    uintptr_t handle;
    uint64_t epoch;
    ringkv_future *done;

    ~ringkv_writer() { ringkv_free_future(done); }
};

struct ringkv_writer_watch {
    uintptr_t handle;
    std::mutex mutex{};
    // The next poll shares this future unless its outcome was observed, since its events come only once.
    ringkv_future *last_poll = nullptr;

    ~ringkv_writer_watch() { ringkv_free_future(last_poll); }
};

// A symbol of the Go runtime. The reference below makes a linker take the runtime, which nothing calls, from an archive.
extern "C" void crosscall2();

namespace {

[[gnu::used]] const auto go_runtime_reference = crosscall2;

template <typename Target>
bridge_request make_request(bridge_operation operation, const Target *target, const ringkv_bytes *arguments = nullptr, size_t argument_count = 0,
                            int64_t first_number = 0, int64_t second_number = 0, int64_t third_number = 0) {
    return {operation, target == nullptr ? 0 : target->handle, {first_number, second_number, third_number}, arguments, argument_count, nullptr};
}

// Runs request, and on success passes its complete future to handle_result.
template <typename ResultHandler>
ringkv_status run_request(const bridge_request &request, ResultHandler handle_result) {
    ringkv_future *future;
    ringkv_status status = submit_request(request, &future);
    if (status == RINGKV_OK) status = ringkv_wait(future, -1);
    if (status == RINGKV_OK) handle_result(*future);
    ringkv_free_future(future);
    return status;
}

// Sets *opened to what create returns, or to NULL on an error.
template <typename Handle, typename Factory>
ringkv_status open_handle(const bridge_request &request, Handle **opened, Factory create) {
    if (opened == nullptr) return report_error(RINGKV_INVALID, "the pointer for the new handle is NULL");
    *opened = nullptr;
    return run_request(request, [&](const ringkv_future &future) { *opened = create(future); });
}

template <typename Handle>
ringkv_status close_handle(bridge_operation operation, Handle *closed) {
    if (closed == nullptr) return RINGKV_OK;
    ringkv_status status = run_request(make_request(operation, closed), [](const ringkv_future &) {});
    delete closed;
    return status;
}

ringkv_bytes convert_text(const char *text) { return to_bytes(text == nullptr ? "" : text); }

ringkv_status connect_client(const ringkv_config *config, bool uses_relays, const char *rack, ringkv_client **client) {
    const ringkv_config settings = config == nullptr ? ringkv_config{} : *config;
    const ringkv_bytes arguments[] = {convert_text(uses_relays ? nullptr : settings.addresses), convert_text(settings.credentials_file),
                                      convert_text(uses_relays ? settings.addresses : nullptr), convert_text(rack)};
    bridge_request request{BRIDGE_CONNECT, 0, {static_cast<int64_t>(settings.cluster_id), settings.timeout_milliseconds, settings.disable_compression}, arguments, 4, nullptr};
    return open_handle(request, client, [](const ringkv_future &future) { return new ringkv_client{future.handle}; });
}

ringkv_status submit_commit(ringkv_writer *writer, const ringkv_write *writes, size_t count, ringkv_future **future) {
    std::vector<bridge_write> headers(count);
    std::vector<ringkv_bytes> arguments;
    for (size_t index = 0; index < count; index++) {
        const ringkv_write &write = writes[index];
        headers[index] = {write.kind, write.options.ttl_milliseconds, write.options.is_ephemeral};
        if (headers[index].kind < RINGKV_PUT || headers[index].kind > RINGKV_SEND) return report_error(RINGKV_INVALID, "a write's kind is not a ringkv_write_kind");
        const bool has_value = write.kind != RINGKV_DELETE && write.kind != RINGKV_DELETE_IF_EXISTS && write.kind != RINGKV_RELEASE_KEEP_VALUE;
        arguments.insert(arguments.end(), {write.key, has_value ? write.value : ringkv_bytes{}, {reinterpret_cast<const char *>(&headers[index]), sizeof(bridge_write)}});
    }
    return submit_request(make_request(BRIDGE_COMMIT, writer, arguments.data(), arguments.size()), future);
}

bool is_mail(const ringkv_write &write) { return write.kind == RINGKV_ACK || write.kind == RINGKV_SEND; }

// Blocks the keys of a commit that was not queued. It leaves the thread's last error as it is.
void refuse_commit(ringkv_writer *writer, const ringkv_write *writes, size_t count) {
    std::vector<ringkv_bytes> keys;
    for (size_t index = 0; index < count; index++) {
        const ringkv_bytes &key = writes[index].key;
        if (!is_mail(writes[index]) && !has_null_data(key) && key.length <= BRIDGE_MAX_KEY_BYTES) keys.push_back(key);
    }
    submit_request(make_request(BRIDGE_REFUSE_COMMIT, writer, keys.data(), keys.size()), nullptr);
}

ringkv_status submit_message(bridge_operation operation, ringkv_client *client, std::array<ringkv_bytes, 3> arguments, const ringkv_send_options *options, ringkv_future **future) {
    const ringkv_send_options settings = options == nullptr ? ringkv_send_options{} : *options;
    return submit_request(make_request(operation, client, arguments.data(), arguments.size(), settings.deduplication_milliseconds, settings.ttl_milliseconds, settings.max_inbox_keys), future);
}

}  // namespace

ringkv_status ringkv_connect(const ringkv_config *config, ringkv_client **client) { return connect_client(config, false, nullptr, client); }

ringkv_status ringkv_connect_in_rack(const ringkv_config *config, const char *rack, ringkv_client **client) { return connect_client(config, false, rack, client); }

ringkv_status ringkv_connect_to_relays(const ringkv_config *config, const char *rack, ringkv_client **client) { return connect_client(config, true, rack, client); }

ringkv_status ringkv_close(ringkv_client *client) { return close_handle(BRIDGE_CLOSE, client); }

ringkv_status ringkv_poll(ringkv_client *client, int64_t next_poll_nanoseconds) {
    if (next_poll_nanoseconds < 0) return report_error(RINGKV_INVALID, "next_poll_nanoseconds is negative");
    return run_request(make_request(BRIDGE_POLL, client, nullptr, 0, next_poll_nanoseconds), [](const ringkv_future &) {});
}

ringkv_status ringkv_fetch(ringkv_client *client, const ringkv_bytes *keys, size_t count, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_FETCH, client, keys, count), future);
}

ringkv_status ringkv_fetch_ttl(ringkv_client *client, ringkv_bytes key, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_FETCH_TTL, client, &key, 1), future);
}

ringkv_status ringkv_scan(ringkv_client *client, ringkv_bytes prefix, const ringkv_scan_options *options, ringkv_future **future) {
    const ringkv_scan_options settings = options == nullptr ? ringkv_scan_options{} : *options;
    const ringkv_bytes arguments[] = {prefix, settings.after};
    return submit_request(make_request(BRIDGE_SCAN, client, arguments, 2, settings.limit, settings.is_reverse, settings.omits_values), future);
}

ringkv_status ringkv_create(ringkv_client *client, ringkv_bytes key, ringkv_bytes value, int64_t ttl_milliseconds, ringkv_future **future) {
    const ringkv_bytes arguments[] = {key, value};
    return submit_request(make_request(BRIDGE_CREATE, client, arguments, 2, ttl_milliseconds), future);
}

ringkv_status ringkv_compare_and_swap(ringkv_client *client, ringkv_bytes key, uint64_t generation, uint64_t counter, ringkv_bytes value, int64_t ttl_milliseconds, ringkv_future **future) {
    const ringkv_bytes arguments[] = {key, value};
    return submit_request(make_request(BRIDGE_COMPARE_AND_SWAP, client, arguments, 2, ttl_milliseconds, static_cast<int64_t>(generation), static_cast<int64_t>(counter)), future);
}

ringkv_status ringkv_compare_and_delete(ringkv_client *client, ringkv_bytes key, uint64_t generation, uint64_t counter, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_COMPARE_AND_SWAP, client, &key, 1, 0, static_cast<int64_t>(generation), static_cast<int64_t>(counter)), future);
}

ringkv_status ringkv_open_view(ringkv_client *client, int64_t max_bytes, ringkv_view **view) {
    return open_handle(make_request(BRIDGE_OPEN_VIEW, client, nullptr, 0, max_bytes), view,
                       [](const ringkv_future &future) { return new ringkv_view{future.handle, future.table->self}; });
}

void ringkv_close_view(ringkv_view *view) { close_handle(BRIDGE_CLOSE_VIEW, view); }

ringkv_status ringkv_watch(ringkv_view *view, const ringkv_bytes *keys, size_t count, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_WATCH, view, keys, count, false), future);
}

ringkv_status ringkv_watch_prefix(ringkv_view *view, ringkv_bytes prefix, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_WATCH, view, &prefix, 1, true), future);
}

ringkv_status ringkv_unwatch(ringkv_view *view, const ringkv_bytes *keys, size_t count, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_UNWATCH, view, keys, count, false), future);
}

ringkv_status ringkv_unwatch_prefix(ringkv_view *view, ringkv_bytes prefix, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_UNWATCH, view, &prefix, 1, true), future);
}

ringkv_status ringkv_set_tick(ringkv_view *view, int64_t delay_nanoseconds, int64_t interval_nanoseconds) {
    if (interval_nanoseconds < 0) return report_error(RINGKV_INVALID, "interval_nanoseconds is negative");
    return submit_request(make_request(BRIDGE_SET_TICK, view, nullptr, 0, delay_nanoseconds, interval_nanoseconds), nullptr);
}

ringkv_status ringkv_open_writer(ringkv_client *client, const char *name, const ringkv_writer_options *options, ringkv_writer **writer) {
    const ringkv_writer_options settings = options == nullptr ? ringkv_writer_options{} : *options;
    const ringkv_bytes argument = convert_text(name);
    return open_handle(make_request(BRIDGE_OPEN_WRITER, client, &argument, 1, static_cast<int64_t>(settings.if_epoch), settings.lease_milliseconds), writer,
                       [](const ringkv_future &future) { return new ringkv_writer{future.handle, future.epoch, future.done}; });
}

uint64_t ringkv_get_epoch(ringkv_writer *writer) { return writer == nullptr ? 0 : writer->epoch; }

ringkv_status ringkv_close_writer(ringkv_writer *writer) { return close_handle(BRIDGE_CLOSE_WRITER, writer); }

ringkv_status ringkv_get_done_future(ringkv_writer *writer, ringkv_future **future) {
    if (future != nullptr) *future = nullptr;
    if (writer == nullptr || future == nullptr) return report_error(RINGKV_INVALID, "writer or future is NULL");
    if (is_forked_process()) return report_fork();
    (*future = writer->done)->reference_count++;
    return RINGKV_OK;
}

ringkv_status ringkv_get_writer_error(ringkv_writer *writer) {
    if (writer == nullptr) return report_error(RINGKV_INVALID, "writer is NULL");
    if (is_forked_process()) return report_fork();
    return writer->done->status == RINGKV_PENDING ? RINGKV_OK : ringkv_wait(writer->done, 0);
}

int ringkv_is_writer_recovered(ringkv_writer *writer) {
    return writer != nullptr && writer->done->status != RINGKV_PENDING && writer->done->is_recovered;
}

ringkv_status ringkv_put(ringkv_writer *writer, ringkv_bytes key, ringkv_bytes value, ringkv_future **future) {
    return ringkv_put_with_options(writer, key, value, {}, future);
}

ringkv_status ringkv_put_with_options(ringkv_writer *writer, ringkv_bytes key, ringkv_bytes value, ringkv_put_options options, ringkv_future **future) {
    return ringkv_put_if(writer, key, value, options, RINGKV_UNCONDITIONAL, future);
}

ringkv_status ringkv_put_if(ringkv_writer *writer, ringkv_bytes key, ringkv_bytes value, ringkv_put_options options, ringkv_condition condition, ringkv_future **future) {
    if (future != nullptr) *future = nullptr;
    const int64_t number = condition;
    if (number < RINGKV_UNCONDITIONAL || number > RINGKV_IF_ABSENT) return report_error(RINGKV_INVALID, "condition is not a ringkv_condition");
    const ringkv_bytes arguments[] = {key, value};
    return submit_request(make_request(BRIDGE_PUT, writer, arguments, 2, options.ttl_milliseconds, options.is_ephemeral, number), future);
}

ringkv_status ringkv_delete_if_exists(ringkv_writer *writer, ringkv_bytes key, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_DELETE, writer, &key, 1, 0, 0, RINGKV_IF_EXISTS), future);
}

ringkv_status ringkv_delete(ringkv_writer *writer, ringkv_bytes key, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_DELETE, writer, &key, 1), future);
}

ringkv_status ringkv_release(ringkv_writer *writer, ringkv_bytes key, const ringkv_bytes *final_value, ringkv_future **future) {
    return ringkv_release_with_options(writer, key, final_value, {}, future);
}

ringkv_status ringkv_release_with_options(ringkv_writer *writer, ringkv_bytes key, const ringkv_bytes *final_value, ringkv_put_options options, ringkv_future **future) {
    const ringkv_bytes arguments[] = {key, final_value == nullptr ? ringkv_bytes{} : *final_value};
    return submit_request(make_request(BRIDGE_RELEASE, writer, arguments, final_value == nullptr ? 1 : 2, options.ttl_milliseconds, options.is_ephemeral), future);
}

ringkv_status ringkv_acquire(ringkv_writer *writer, ringkv_bytes key, int32_t is_forced, ringkv_future **future) {
    return ringkv_acquire_group(writer, &key, 1, is_forced, future);
}

ringkv_status ringkv_acquire_group(ringkv_writer *writer, const ringkv_bytes *keys, size_t count, int32_t is_forced, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_ACQUIRE, writer, keys, count, is_forced), future);
}

ringkv_status ringkv_commit(ringkv_writer *writer, const ringkv_write *writes, size_t count, ringkv_future **future) {
    if (future != nullptr) *future = nullptr;
    if (writes == nullptr && count > 0) return report_error(RINGKV_INVALID, "writes is NULL, and count is not 0");
    const ringkv_status status = submit_commit(writer, writes, count, future);
    if (status != RINGKV_OK && writer != nullptr && std::any_of(writes, writes + count, is_mail)) refuse_commit(writer, writes, count);
    return status;
}

ringkv_status ringkv_send(ringkv_client *client, ringkv_bytes address, ringkv_bytes id, ringkv_bytes body, const ringkv_send_options *options, ringkv_future **future) {
    return submit_message(BRIDGE_SEND, client, {address, body, id}, options, future);
}

ringkv_status ringkv_call(ringkv_client *client, ringkv_bytes address, ringkv_bytes id, ringkv_bytes body, const ringkv_send_options *options, ringkv_future **future) {
    return submit_message(BRIDGE_CALL, client, {address, body, id}, options, future);
}

ringkv_status ringkv_subscribe(ringkv_writer *writer, ringkv_bytes address, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_SUBSCRIBE, writer, &address, 1), future);
}

ringkv_status ringkv_unsubscribe(ringkv_writer *writer, ringkv_bytes address) { return submit_request(make_request(BRIDGE_UNSUBSCRIBE, writer, &address, 1), nullptr); }

ringkv_status ringkv_take_messages(ringkv_writer *writer, ringkv_future **future) {
    if (future == nullptr) return report_error(RINGKV_INVALID, "future is NULL, so the messages would be lost");
    const ringkv_status status = submit_request(make_request(BRIDGE_TAKE_MESSAGES, writer), future);
    return status == RINGKV_OK ? ringkv_wait(*future, -1) : status;
}

ringkv_status ringkv_load_own_keys(ringkv_writer *writer, ringkv_bytes prefix, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_LOAD_OWN, writer, &prefix, 1), future);
}

ringkv_status ringkv_flush(ringkv_writer *writer, ringkv_future **future) { return submit_request(make_request(BRIDGE_FLUSH, writer), future); }

ringkv_status ringkv_open_writer_watch(ringkv_client *client, ringkv_bytes prefix, ringkv_writer_watch **watch) {
    return open_handle(make_request(BRIDGE_OPEN_WRITER_WATCH, client, &prefix, 1), watch,
                       [](const ringkv_future &future) { return new ringkv_writer_watch{future.handle}; });
}

void ringkv_close_writer_watch(ringkv_writer_watch *watch) { close_handle(BRIDGE_CLOSE_WRITER_WATCH, watch); }

ringkv_status ringkv_poll_writers(ringkv_writer_watch *watch, ringkv_future **future) {
    if (future == nullptr) return report_error(RINGKV_INVALID, "future is NULL, so the events would be lost");
    *future = nullptr;
    if (watch == nullptr) return report_error(RINGKV_INVALID, "watch is NULL");
    if (is_forked_process()) return report_fork();
    std::lock_guard lock(watch->mutex);
    if (watch->last_poll == nullptr || watch->last_poll->is_observed) {
        ringkv_free_future(watch->last_poll);
        ringkv_status status = submit_request(make_request(BRIDGE_POLL_WRITERS, watch), &watch->last_poll);
        if (status != RINGKV_OK) return status;
    }
    (*future = watch->last_poll)->reference_count++;
    return RINGKV_OK;
}

ringkv_status ringkv_adopt(ringkv_writer *writer, ringkv_bytes name, uint64_t epoch, ringkv_future **future) {
    return submit_request(make_request(BRIDGE_ADOPT, writer, &name, 1, static_cast<int64_t>(epoch)), future);
}
