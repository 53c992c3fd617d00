#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "status.hh"

// The outcome of a request. The caller and the Go half each hold one reference.
struct ringkv_future {
    std::atomic<int> reference_count{2};
    std::mutex mutex;
    std::condition_variable completed;
    // Set once a caller has seen the outcome.
    std::atomic<bool> is_observed{false};
    // The Go half writes the fields below status before it sets status, and never afterwards.
    std::atomic<ringkv_status> status{RINGKV_PENDING};
    std::string message;
    std::vector<ringkv_item> items;
    std::vector<ringkv_writer_event> writer_events;
    // Holds the bytes of items and writer_events.
    std::deque<std::string> buffers;
    int64_t ttl_nanoseconds = 0;
    // The outcome of an open.
    uintptr_t handle = 0;
    uint64_t epoch = 0;
    bridge_table *table = nullptr;
    ringkv_future *done = nullptr;
};
