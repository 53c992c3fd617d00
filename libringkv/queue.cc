#include "queue.hh"

#include <pthread.h>

#include <memory>

#include "future.hh"

using namespace ringkv;

namespace {

// Bounds the requests that the Go half has yet to take. A close is always admitted.
constexpr size_t kMaxQueuedBytes = 256 << 20;

struct QueuedRequest {
    bridge_request request;
    std::vector<ringkv_bytes> arguments;
    std::string bytes;
    size_t byte_count;
};

struct Queue {
    std::mutex mutex;
    std::condition_variable filled;
    std::deque<std::unique_ptr<QueuedRequest>> requests;
    size_t byte_count = 0;
    // The request that the Go half is reading.
    std::unique_ptr<QueuedRequest> taken;
};

// The Go half may start before this file's initializers, and runs during exit, so the queue is never destroyed.
Queue &get_queue() {
    static Queue *queue = new Queue;
    return *queue;
}

bool is_fork = false;
#ifndef _WIN32
[[maybe_unused]] const int fork_handler_error = pthread_atfork(nullptr, nullptr, [] { is_fork = true; });
#endif

// Reports whether the second of every three arguments is a value.
bool has_values(bridge_operation operation) {
    return operation == BRIDGE_PUT || operation == BRIDGE_RELEASE || operation == BRIDGE_COMMIT || operation == BRIDGE_CREATE ||
           operation == BRIDGE_COMPARE_AND_SWAP || operation == BRIDGE_SEND || operation == BRIDGE_CALL;
}

std::unique_ptr<QueuedRequest> copy_request(const bridge_request &request, size_t argument_bytes) {
    auto copied = std::make_unique<QueuedRequest>();
    copied->arguments.assign(request.arguments, request.arguments + request.argument_count);
    copied->bytes.reserve(argument_bytes);
    for (ringkv_bytes &argument : copied->arguments) {
        const char *data = copied->bytes.data() + copied->bytes.size();
        copied->bytes.append(to_string_view(argument));
        argument.data = data;
    }
    copied->request = request;
    copied->request.arguments = copied->arguments.data();
    copied->byte_count = sizeof(QueuedRequest) + argument_bytes + request.argument_count * sizeof(ringkv_bytes);
    return copied;
}

}  // namespace

int bridge_is_close(bridge_operation operation) {
    return operation == BRIDGE_CLOSE || operation == BRIDGE_CLOSE_VIEW || operation == BRIDGE_CLOSE_WRITER || operation == BRIDGE_CLOSE_WRITER_WATCH ||
           operation == BRIDGE_CLOSE_SCAN_RESULT;
}

bool ringkv::is_forked_process() { return is_fork; }

ringkv_status ringkv::report_fork() { return report_error(RINGKV_CLOSED, "libringkv does not survive fork: load it with dlopen in the child, or exec"); }

ringkv_status ringkv::submit_request(bridge_request request, ringkv_future **future) {
    if (future != nullptr) *future = nullptr;
    if (is_fork) return report_fork();
    if (request.target == 0 && request.operation != BRIDGE_CONNECT) return report_error(RINGKV_INVALID, "the client, view, writer or watch is NULL");
    if (request.arguments == nullptr && request.argument_count > 0) return report_error(RINGKV_INVALID, "keys is NULL, and count is not 0");
    size_t argument_bytes = 0;
    for (size_t index = 0; index < request.argument_count; index++) {
        const ringkv_bytes &argument = request.arguments[index];
        bool is_value = index % 3 == 1 && has_values(request.operation);
        size_t limit = is_value || request.operation == BRIDGE_CONNECT ? BRIDGE_MAX_VALUE_BYTES : BRIDGE_MAX_KEY_BYTES;
        if (has_null_data(argument)) return report_null_data();
        if (argument.length > limit) {
            return report_error(RINGKV_TOO_LARGE, (is_value ? "a value of " : "a key, prefix or name of ") + std::to_string(argument.length) +
                                                      " bytes exceeds the limit of " + std::to_string(limit));
        }
        argument_bytes += argument.length;
    }
    constexpr std::string_view overload_message = "the queued requests would exceed the limit of 256 MiB";
    if (argument_bytes > kMaxQueuedBytes) return report_error(RINGKV_OVERLOADED, overload_message);
    auto copied = copy_request(request, argument_bytes);
    Queue &queue = get_queue();
    {
        std::lock_guard lock(queue.mutex);
        const bool is_required = bridge_is_close(request.operation) || request.operation == BRIDGE_REFUSE_COMMIT;
        if (queue.byte_count + copied->byte_count > kMaxQueuedBytes && !is_required) return report_error(RINGKV_OVERLOADED, overload_message);
        if (future != nullptr) *future = copied->request.future = new ringkv_future;
        queue.byte_count += copied->byte_count;
        queue.requests.push_back(std::move(copied));
    }
    queue.filled.notify_one();
    return RINGKV_OK;
}

const bridge_request *bridge_take_request(void) {
    Queue &queue = get_queue();
    queue.taken.reset();
    std::unique_lock lock(queue.mutex);
    queue.filled.wait(lock, [&] { return !queue.requests.empty(); });
    queue.taken = std::move(queue.requests.front());
    queue.requests.pop_front();
    queue.byte_count -= queue.taken->byte_count;
    return &queue.taken->request;
}
