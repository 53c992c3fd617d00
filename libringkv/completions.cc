// Completion queues, with which one thread waits for many futures.
#include <algorithm>

#include "future.hh"
#include "queue.hh"

using namespace ringkv;

struct ringkv_completion_queue {
    std::shared_ptr<CompletedFutures> completed = std::make_shared<CompletedFutures>();
};

ringkv_status ringkv_open_completion_queue(ringkv_completion_queue **queue) {
    if (queue == nullptr) return report_error(RINGKV_INVALID, "the pointer for the new handle is NULL");
    *queue = new ringkv_completion_queue;
    return RINGKV_OK;
}

void ringkv_close_completion_queue(ringkv_completion_queue *queue) {
    // In a child, destroying the condition variable would wait for threads of the parent.
    if (!is_forked_process()) delete queue;
}

ringkv_status ringkv_notify_on_completion(ringkv_future *future, ringkv_completion_queue *queue) {
    if (future == nullptr || queue == nullptr) return report_error(RINGKV_INVALID, "future or queue is NULL");
    if (is_forked_process()) return report_fork();
    std::lock_guard lock(future->mutex);
    if (future->status != RINGKV_PENDING) {
        queue->completed->add_future(future);
        return RINGKV_OK;
    }
    auto &subscribers = future->subscribers;
    auto is_closed_or_same = [&](const auto &subscriber) { return subscriber.expired() || subscriber.lock() == queue->completed; };
    subscribers.erase(std::remove_if(subscribers.begin(), subscribers.end(), is_closed_or_same), subscribers.end());
    subscribers.push_back(queue->completed);
    return RINGKV_OK;
}

ringkv_status ringkv_take_completion(ringkv_completion_queue *queue, int64_t timeout_milliseconds, ringkv_future **future) {
    if (future != nullptr) *future = nullptr;
    if (queue == nullptr || future == nullptr) return report_error(RINGKV_INVALID, "queue or future is NULL");
    if (is_forked_process()) return report_fork();
    CompletedFutures &completed = *queue->completed;
    std::unique_lock lock(completed.mutex);
    if (!completed.filled.wait_for(lock, convert_timeout(timeout_milliseconds), [&] { return !completed.futures.empty(); })) {
        return report_error(RINGKV_PENDING, "no future of the queue is complete");
    }
    *future = completed.futures.front();
    completed.futures.pop_front();
    return RINGKV_OK;
}
