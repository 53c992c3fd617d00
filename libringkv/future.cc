#include "future.hh"

#include <algorithm>

#include "queue.hh"

using namespace ringkv;

namespace {

thread_local char last_error[512];
// A longer timeout would overflow the clock's representation.
constexpr int64_t kMaxTimeoutMilliseconds = int64_t{1} << 40;

// The request follows the writes that the program has submitted without the items, and precedes those that it submits with them.
void close_scan_result(ringkv_future *future, bool is_read) {
    bridge_request request{};
    request.operation = BRIDGE_CLOSE_SCAN_RESULT;
    request.target = future->scan_result.exchange(0);
    request.numbers[0] = is_read;
    if (request.target != 0) (void)submit_request(request, nullptr);
}

}  // namespace

ringkv_status ringkv::report_error(ringkv_status status, std::string_view message) {
    last_error[message.copy(last_error, sizeof last_error - 1)] = '\0';
    return status;
}

std::chrono::milliseconds ringkv::convert_timeout(int64_t timeout_milliseconds) {
    return std::chrono::milliseconds(timeout_milliseconds < 0 ? kMaxTimeoutMilliseconds : std::min(timeout_milliseconds, kMaxTimeoutMilliseconds));
}

CompletedFutures::~CompletedFutures() {
    for (ringkv_future *future : futures) ringkv_free_future(future);
}

void CompletedFutures::add_future(ringkv_future *future) {
    future->reference_count++;
    std::lock_guard lock(mutex);
    futures.push_back(future);
    filled.notify_one();
}

const char *ringkv_get_last_error(void) { return last_error; }

ringkv_status ringkv_wait(ringkv_future *future, int64_t timeout_milliseconds) {
    if (future == nullptr) return report_error(RINGKV_INVALID, "future is NULL");
    auto is_complete = [&] { return future->status != RINGKV_PENDING; };
    if (!is_complete() && is_forked_process()) return report_error(RINGKV_OUTCOME_UNKNOWN, "the operation belongs to the parent of this process");
    if (!is_complete() && timeout_milliseconds != 0) {
        std::unique_lock lock(future->mutex);
        future->completed.wait_for(lock, convert_timeout(timeout_milliseconds), is_complete);
    }
    ringkv_status status = future->status;
    if (status != RINGKV_PENDING) future->is_observed = true;
    if (status == RINGKV_OK) return status;
    return report_error(status, status == RINGKV_PENDING ? std::string_view("the operation is not complete") : future->message);
}

const ringkv_item *ringkv_get_result(ringkv_future *future, size_t *count) {
    if (count == nullptr) return nullptr;
    *count = future != nullptr && future->status != RINGKV_PENDING ? future->items.size() : 0;
    if (*count > 0) close_scan_result(future, true);
    return *count == 0 ? nullptr : future->items.data();
}

const ringkv_writer_event *ringkv_get_writer_events(ringkv_future *future, size_t *count) {
    if (count == nullptr) return nullptr;
    *count = future != nullptr && future->status == RINGKV_OK ? future->writer_events.size() : 0;
    if (*count > 0) future->is_observed = true;
    return *count == 0 ? nullptr : future->writer_events.data();
}

const ringkv_message *ringkv_get_messages(ringkv_future *future, size_t *count) {
    if (count == nullptr) return nullptr;
    *count = future != nullptr && future->status == RINGKV_OK ? future->messages.size() : 0;
    return *count == 0 ? nullptr : future->messages.data();
}

int64_t ringkv_get_ttl(ringkv_future *future) { return future != nullptr && future->status == RINGKV_OK ? future->ttl_nanoseconds : 0; }

void ringkv_free_future(ringkv_future *future) {
    // In a child, destroying the condition variable would wait for threads of the parent.
    if (future == nullptr || is_forked_process() || --future->reference_count > 0) return;
    close_scan_result(future, false);
    delete future;
}

void bridge_add_result(ringkv_future *future, ringkv_item header, const char *key, const char *value, const char *owner) {
    auto copy_bytes = [&](const char *data, size_t length) { return to_bytes(future->buffers.emplace_back(std::string_view(data, length))); };
    header.key = copy_bytes(key, header.key.length);
    header.value = copy_bytes(value, header.value.length);
    header.owner = copy_bytes(owner, header.owner.length);
    future->items.push_back(header);
}

void bridge_set_scan_result(ringkv_future *future, uintptr_t handle) { future->scan_result = handle; }

void bridge_add_writer_event(ringkv_future *future, const char *name, size_t length, uint64_t epoch, int is_alive, int state) {
    future->writer_events.push_back({to_bytes(future->buffers.emplace_back(name, length)), epoch, is_alive, state});
}

void bridge_add_message(ringkv_future *future, const char *fields, size_t address_length, size_t id_length, size_t token_length, size_t body_length) {
    const char *address = future->buffers.emplace_back(fields, address_length + id_length + token_length + body_length).data();
    const char *id = address + address_length, *token = id + id_length, *body = token + token_length;
    future->messages.push_back({{address, address_length}, {id, id_length}, {body, body_length}, {token, token_length}});
}

void bridge_set_ttl(ringkv_future *future, int64_t nanoseconds) {
    if (future != nullptr) future->ttl_nanoseconds = nanoseconds;
}

void bridge_set_opened(ringkv_future *future, uintptr_t handle, uint64_t epoch, bridge_table *table) {
    future->handle = handle;
    future->epoch = epoch;
    future->table = table;
}

ringkv_future *bridge_add_done_future(ringkv_future *future) { return future->done = new ringkv_future; }

void bridge_set_recovered(ringkv_future *future) { future->is_recovered = true; }

void bridge_retain_future(ringkv_future *future) { future->reference_count++; }

int bridge_is_shared(ringkv_future *future) { return future->reference_count > 1; }

int bridge_is_observed(ringkv_future *future) { return future->is_observed; }

void bridge_complete(ringkv_future *future, ringkv_status status, const char *message, size_t message_length) {
    future->message = std::string_view(message, message_length);
    {
        std::lock_guard lock(future->mutex);
        future->status = status;
    }
    future->completed.notify_all();
    for (const auto &subscriber : future->subscribers) {
        if (auto completed = subscriber.lock()) completed->add_future(future);
    }
    ringkv_free_future(future);
}
