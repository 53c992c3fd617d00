// Checks a view's guarantees on several threads, against the cluster in the first argument. It prints
// "running" once every reader has seen an update, and stops at the end of its standard input.
#include <atomic>
#include <chrono>
#include <iostream>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "check.h"

namespace {

using Clock = std::chrono::steady_clock;
constexpr size_t kKeyCount = 24, kReaderCount = 2;

// The values of a key count up from 1. save_times[n] is when the writer learned that n + 1 was saved.
struct KeyHistory {
    std::string key;
    std::mutex mutex;
    std::vector<Clock::time_point> save_times;
};

KeyHistory histories[kKeyCount];
// Each round commits its number to all of these.
const ringkv_bytes group_keys[] = {to_bytes("checked/prefix/{tag}/a"), to_bytes("checked/prefix/{tag}/b"), to_bytes("checked/prefix/{tag}/c")};
std::atomic<bool> is_stopped;
std::atomic<size_t> running_count;

struct Subscriber {
    explicit Subscriber(ringkv_client *client) {
        ringkv_future *future;
        CHECK(ringkv_open_view(client, 0, &view) == RINGKV_OK);
        CHECK(finish_operation(ringkv_watch_prefix(view, to_bytes("checked/prefix/"), &future), &future) == RINGKV_OK);
        for (size_t index = 0; index < kKeyCount; index += 2) {
            const ringkv_bytes key = to_bytes(histories[index].key.c_str());
            CHECK(finish_operation(ringkv_watch(view, &key, 1, &future), &future) == RINGKV_OK);
        }
    }
    ringkv_view *view;
};

size_t read_count(ringkv_reader *reader, const KeyHistory &history, int64_t *lag_nanoseconds = nullptr) {
    ringkv_item item;
    CHECK(ringkv_get(reader, to_bytes(history.key.c_str()), &item) == RINGKV_OK);
    const size_t count = item.is_found ? std::stoul(std::string(item.value.data, item.value.length)) : 0;
    if (lag_nanoseconds != nullptr) *lag_nanoseconds = item.lag_nanoseconds;
    ringkv_end_tick(reader);
    return count;
}

// Writes every key in rounds, and checks that its own view has each write once the future has succeeded.
void write_until_stopped(ringkv_writer *writer, ringkv_reader *reader) {
    for (size_t count = 1; !is_stopped; count++) {
        ringkv_future *futures[kKeyCount];
        const std::string value = std::to_string(count) + std::string(1000, ' ');
        for (size_t index = 0; index < kKeyCount; index++) {
            CHECK(ringkv_put(writer, to_bytes(histories[index].key.c_str()), to_bytes(value.c_str()), &futures[index]) == RINGKV_OK);
        }
        std::vector<ringkv_write> writes;
        for (const ringkv_bytes &key : group_keys) writes.push_back({RINGKV_PUT, key, to_bytes(value.c_str()), {}});
        ringkv_future *commit;
        CHECK(finish_operation(ringkv_commit(writer, writes.data(), writes.size(), &commit), &commit) == RINGKV_OK);
        for (size_t index = 0; index < kKeyCount; index++) {
            CHECK(finish_operation(RINGKV_OK, &futures[index]) == RINGKV_OK && read_count(reader, histories[index]) == count);
            std::lock_guard lock(histories[index].mutex);
            histories[index].save_times.push_back(Clock::now());
        }
    }
}

// Checks that no key goes back, that no commit shows in part, and that a lag covers every saved write that its item lacks.
void read_until_stopped(ringkv_view *view) {
    ringkv_reader *reader;
    CHECK(ringkv_open_reader(view, &reader) == RINGKV_OK);
    size_t counts[kKeyCount] = {};
    for (size_t index = 0; !is_stopped; index = (index + 1) % kKeyCount) {
        ringkv_item group[3];
        CHECK(ringkv_get_many(reader, group_keys, 3, group) == RINGKV_OK);
        for (const ringkv_item &item : group) CHECK(std::string_view(item.value.data, item.value.length) == std::string_view(group[0].value.data, group[0].value.length));
        int64_t lag_nanoseconds;
        const Clock::time_point start_time = Clock::now();
        const size_t count = read_count(reader, histories[index], &lag_nanoseconds);
        CHECK(count >= counts[index]);
        if (index == 0 && counts[0] == 0 && count > 0 && ++running_count == kReaderCount) std::cout << "running" << std::endl;
        counts[index] = count;
        if (index == 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
        std::lock_guard lock(histories[index].mutex);
        CHECK(count >= histories[index].save_times.size() || histories[index].save_times[count] >= start_time - std::chrono::nanoseconds(lag_nanoseconds));
    }
    ringkv_close_reader(reader);
}

}  // namespace

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    for (size_t index = 0; index < kKeyCount; index++) histories[index].key = (index % 2 ? "checked/prefix/" : "checked/key/") + std::to_string(index);
    ringkv_client *writing_client = connect_client(arguments[1]);
    Subscriber own(writing_client), other(connect_client(arguments[1]));
    ringkv_writer *writer;
    ringkv_reader *own_reader, *final_reader;
    CHECK(ringkv_open_writer(writing_client, "checked", nullptr, &writer) == RINGKV_OK);
    CHECK(ringkv_open_reader(own.view, &own_reader) == RINGKV_OK && ringkv_open_reader(other.view, &final_reader) == RINGKV_OK);
    std::vector<std::thread> threads;
    threads.emplace_back(write_until_stopped, writer, own_reader);
    for (size_t index = 0; index < kReaderCount; index++) threads.emplace_back(read_until_stopped, other.view);
    while (std::cin.get() != EOF) {
    }
    is_stopped = true;
    for (std::thread &thread : threads) thread.join();
    // The other view converges, and its lag falls again. The caller bounds the wait.
    for (const KeyHistory &history : histories) {
        while (read_count(final_reader, history) != history.save_times.size() || ringkv_get_lag(other.view) > 1'000'000'000) usleep(1000);
    }
}
