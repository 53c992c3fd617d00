#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "status.hh"

namespace ringkv {

// Converts the timeout_milliseconds of ringkv.h, which is negative for no timeout.
std::chrono::milliseconds convert_timeout(int64_t timeout_milliseconds);

// The contents of a ringkv_completion_queue. It holds one reference to each of futures.
struct CompletedFutures {
    std::mutex mutex;
    std::condition_variable filled;
    std::deque<ringkv_future *> futures;

    ~CompletedFutures();
    void add_future(ringkv_future *future);
};

}  // namespace ringkv

// The outcome of a request. The caller and the Go half each hold one reference.
struct ringkv_future {
    std::atomic<int> reference_count{2};
    std::mutex mutex;
    std::condition_variable completed;
    // The queues that get this future when it completes. mutex guards it until then.
    std::vector<std::weak_ptr<ringkv::CompletedFutures>> subscribers;
    // Set once a caller has seen the outcome.
    std::atomic<bool> is_observed{false};
    // The Go half writes the fields below status before it sets status, and never afterwards.
    std::atomic<ringkv_status> status{RINGKV_PENDING};
    std::string message;
    std::vector<ringkv_item> items;
    std::vector<ringkv_writer_event> writer_events;
    std::vector<ringkv_message> messages;
    // Holds the bytes of items, writer_events and messages.
    std::deque<std::string> buffers;
    int64_t ttl_nanoseconds = 0;
    // Set in the done future of a writer that a recovery has ended.
    bool is_recovered = false;
    // The handle of the result of a writer's scan or adoption, until the program reads the items or frees the future.
    std::atomic<uintptr_t> scan_result{0};
    // The outcome of an open.
    uintptr_t handle = 0;
    uint64_t epoch = 0;
    bridge_table *table = nullptr;
    ringkv_future *done = nullptr;
};
