// Races readers against the writer of a table, without Go, so that a sanitizer can check it.
#include <sys/wait.h>

#include <array>
#include <functional>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "check.h"
#include "table.hh"

namespace {

constexpr size_t kKeyCount = 300, kStableKeyCount = 100, kStepCount = 30'000;
// The keys from kStableKeyCount up are removed and added again. No prefix is loaded while they are.
std::string get_key(size_t index) { return (index < kStableKeyCount ? "stable/" : "churn/") + std::to_string(index); }

void set_item(bridge_table *table, const std::string &key, uint64_t counter, size_t value_length) {
    const std::string value(value_length, static_cast<char>(counter));
    bridge_set_item(table, key.back(), {{nullptr, key.size()}, {nullptr, value.size()}, {nullptr, 0}, 1, counter, 0, 1, 0}, key.data(), value.data(), "");
}

void publish_watermarks(bridge_table *table) {
    std::array<int64_t, BRIDGE_BUCKET_COUNT> watermarks;
    watermarks.fill(bridge_read_clock());
    bridge_set_watermarks(table, watermarks.data());
}

void check_value(const ringkv_item &item) {
    CHECK(item.value.length == item.counter % 2000);
    for (size_t offset = 0; offset < item.value.length; offset += 64) CHECK(item.value.data[offset] == static_cast<char>(item.counter));
}

void read_until_stopped(ringkv_view *view, unsigned seed, const std::atomic<bool> &is_stopped, const std::atomic<int64_t> *write_times) {
    std::mt19937 random(seed);
    ringkv_reader *reader;
    CHECK(ringkv_open_reader(view, &reader) == RINGKV_OK);
    std::array<uint64_t, kKeyCount> counters{};
    while (!is_stopped) {
        std::vector<ringkv_item> held;
        for (size_t count = random() % 400; count > 0; count--) {
            const size_t index = random() % kKeyCount;
            const std::string key = get_key(index);
            const ringkv_bytes name = to_bytes(key.c_str());
            ringkv_item item;
            const int64_t start_time = bridge_read_clock();
            if ((random() % 2 ? ringkv_get(reader, name, &item) : ringkv_get_many(reader, &name, 1, &item)) != RINGKV_OK) {
                CHECK(index >= kStableKeyCount);
                continue;
            }
            CHECK(item.is_found && item.counter >= counters[index]);
            counters[index] = item.counter;
            // The next write of a stable key comes kKeyCount steps later. The lag must cover it.
            const int64_t missed_time = index < kStableKeyCount ? write_times[item.counter + kKeyCount].load() : 0;
            CHECK(missed_time == 0 || missed_time >= start_time - item.lag_nanoseconds);
            held.push_back(item);
        }
        const ringkv_item *changes;
        size_t change_count;
        CHECK(ringkv_take_changes(reader, &changes, &change_count) == RINGKV_OK);
        held.insert(held.end(), changes, changes + change_count);
        for (const ringkv_item &item : held) check_value(item);
        ringkv_end_tick(reader);
    }
    ringkv_close_reader(reader);
}

void test_concurrent_readers() {
    bridge_table *table = bridge_create_table(1 << 30);
    ringkv_view view{0, table->self};
    static std::atomic<int64_t> write_times[kStepCount + kKeyCount];
    for (size_t step = 0; step < kKeyCount; step++) set_item(table, get_key(step), step, step);
    publish_watermarks(table);
    std::atomic<bool> is_stopped{false};
    std::vector<std::thread> readers;
    for (unsigned seed = 0; seed < 3; seed++) readers.emplace_back([&, seed] { read_until_stopped(&view, seed, is_stopped, write_times); });
    std::mt19937 random(7);
    for (size_t step = kKeyCount; step < kStepCount; step++) {
        const std::string key = get_key(step % kKeyCount), unique_key = "unique/" + std::to_string(step);
        write_times[step] = bridge_read_clock();
        if (step % kKeyCount >= kStableKeyCount && random() % 2) {
            bridge_remove_key(table, key.data(), key.size());
        } else {
            set_item(table, key, step, step % 2000);
        }
        // Keys that come and go make the table replace its array, and the prefix covers no missing key.
        set_item(table, unique_key, step, step % 2000);
        bridge_remove_key(table, unique_key.data(), unique_key.size());
        bridge_set_prefix(table, "stable/", 7, step % 2);
        publish_watermarks(table);
    }
    is_stopped = true;
    for (std::thread &reader : readers) reader.join();
    size_t cell_count = 0;
    for (ringkv::CellArray *cells : table->shards) cell_count += cells->mask + 1;
    CHECK(cell_count <= 8 * (kKeyCount + ringkv::kShardCount));
    bridge_close_table(table);
}

// A key is listed once, however often it is changed, removed and added between two takes.
void test_repeated_changes() {
    bridge_table *table = bridge_create_table(1 << 30);
    ringkv_view view{0, table->self};
    ringkv_reader *reader;
    const ringkv_item *changes;
    size_t count;
    publish_watermarks(table);
    CHECK(ringkv_open_reader(&view, &reader) == RINGKV_OK && ringkv_take_changes(reader, &changes, &count) == RINGKV_OK);
    for (uint64_t counter = 1; counter < 100; counter++) {
        for (int step = 0; step < 3; step++) {
            bridge_remove_key(table, "key", 3);
            set_item(table, "key", counter, 10);
            set_item(table, "key", counter, 10);
        }
        CHECK(table->batch.key_lengths.size() == 1 && ringkv_take_changes(reader, &changes, &count) == RINGKV_OK && count == 1 && changes->counter == counter);
        set_item(table, "key", counter, 10);
        CHECK(ringkv_take_changes(reader, &changes, &count) == RINGKV_OK && count == 0);
    }
    ringkv_close_reader(reader);
    bridge_close_table(table);
}

// Each group sets the three keys of a bucket to one counter, but removes the second if that is odd.
void test_groups() {
    constexpr size_t group_count = 8;
    bridge_table *table = bridge_create_table(1 << 30);
    ringkv_view view{0, table->self};
    std::vector<std::string> names;
    for (size_t index = 0; index < 3 * group_count; index++) names.push_back(std::to_string(index / group_count) + std::to_string(index % group_count) + "{" + std::to_string(index % group_count));
    auto write_group = [&](size_t group, uint64_t counter) {
        bridge_begin_group(table, names[group].back());
        for (size_t index = group; index < names.size(); index += group_count) {
            if (index / group_count == 1 && counter % 2 == 1) {
                bridge_remove_key(table, names[index].data(), names[index].size());
            } else {
                set_item(table, names[index], counter, 10);
            }
        }
        bridge_end_group(table);
    };
    for (size_t group = 0; group < group_count; group++) write_group(group, 2);
    bridge_set_prefix(table, "", 0, 1);
    publish_watermarks(table);
    std::atomic<size_t> pass_count{0};
    std::atomic<bool> is_stopped{false};
    std::thread checker([&] {
        ringkv_reader *reader;
        CHECK(ringkv_open_reader(&view, &reader) == RINGKV_OK);
        std::vector<ringkv_bytes> keys;
        for (const std::string &name : names) keys.push_back(to_bytes(name.c_str()));
        // applied is the state that an application builds from the changes alone.
        std::vector<ringkv_item> items(keys.size()), applied(keys.size());
        auto check_groups = [](const std::vector<ringkv_item> &state) {
            for (size_t group = 0; group < group_count; group++) {
                const uint64_t counter = state[group].counter;
                CHECK(state[group + group_count].counter == (counter % 2 == 1 ? 0 : counter) && state[group + 2 * group_count].counter == counter);
            }
        };
        for (; !is_stopped; pass_count++) {
            CHECK(ringkv_get_many(reader, keys.data(), keys.size(), items.data()) == RINGKV_OK);
            check_groups(items);
            const ringkv_item *changes;
            size_t count;
            CHECK(ringkv_take_changes(reader, &changes, &count) == RINGKV_OK);
            std::set<std::string_view> changed_keys;
            for (const ringkv_item *change = changes; change < changes + count; change++) {
                CHECK(changed_keys.emplace(change->key.data, change->key.length).second);
                applied[(change->key.data[0] - '0') * group_count + change->key.data[1] - '0'] = *change;
            }
            check_groups(applied);
            ringkv_end_tick(reader);
        }
        ringkv_close_reader(reader);
    });
    std::mt19937 random(11);
    for (uint64_t counter = 3; counter < kStepCount || pass_count < 200; counter++) {
        write_group(random() % group_count, counter);
        publish_watermarks(table);
    }
    is_stopped = true;
    checker.join();
    bridge_close_table(table);
}

// The reads end although every attempt overlaps a group. A read that does not ends the program by SIGALRM.
void test_constant_groups() {
    constexpr size_t key_count = 20'000, read_count = 5;
    bridge_table *table = bridge_create_table(1 << 30);
    ringkv_view view{0, table->self};
    std::vector<std::string> names;
    std::vector<ringkv_bytes> keys;
    for (size_t index = 0; index < key_count; index++) set_item(table, names.emplace_back(std::to_string(index) + "{1"), 1, 10);
    for (const std::string &name : names) keys.push_back(to_bytes(name.c_str()));
    publish_watermarks(table);
    std::atomic<uint64_t> last_counter{0};
    std::atomic<bool> is_stopped{false};
    std::thread checker([&] {
        ringkv_reader *reader;
        CHECK(ringkv_open_reader(&view, &reader) == RINGKV_OK);
        while (last_counter == 0) std::this_thread::yield();
        std::vector<ringkv_item> items(key_count);
        for (size_t pass = 0; pass < read_count; pass++) {
            const ringkv_item *changes;
            size_t count;
            CHECK(ringkv_take_changes(reader, &changes, &count) == RINGKV_OK && (pass > 0 || count == key_count));
            ringkv_end_tick(reader);
            CHECK(ringkv_get_many(reader, keys.data(), key_count, items.data()) == RINGKV_OK && items.front().counter == items.back().counter);
            ringkv_end_tick(reader);
        }
        ringkv_close_reader(reader);
        is_stopped = true;
    });
    alarm(60);
    for (uint64_t counter = 2; !is_stopped; last_counter = counter++) {
        bridge_begin_group(table, '1');
        for (const std::string *name : {&names.front(), &names.back()}) set_item(table, *name, counter, 10);
        bridge_end_group(table);
        std::this_thread::sleep_for(std::chrono::microseconds(10));
    }
    alarm(0);
    checker.join();
    bridge_close_table(table);
}

// A child that is forked in the middle of a group reads the state before it.
void test_fork_in_group() {
    bridge_table *table = bridge_create_table(1 << 30);
    ringkv_view view{0, table->self};
    const ringkv_bytes keys[] = {to_bytes("a{1"), to_bytes("b{1")};
    for (const ringkv_bytes &key : keys) set_item(table, key.data, 1, 10);
    publish_watermarks(table);
    bridge_begin_group(table, '1');
    set_item(table, keys[0].data, 2, 10);
    const pid_t child = fork();
    if (child == 0) {
        alarm(60);
        ringkv_reader *reader;
        ringkv_item items[2];
        CHECK(ringkv_open_reader(&view, &reader) == RINGKV_OK && ringkv_get_many(reader, keys, 2, items) == RINGKV_OK);
        _exit(items[0].counter != 1 || items[1].counter != 1);
    }
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    bridge_end_group(table);
    bridge_close_table(table);
}

// A paused reader keeps one version. A reader that never ends its tick is refused at the limit.
void test_memory_limit() {
    constexpr size_t value_length = 1 << 20;
    bridge_table *table = bridge_create_table(value_length);
    ringkv_view view{0, table->self};
    ringkv_reader *paused, *forgetful;
    CHECK(ringkv_open_reader(&view, &paused) == RINGKV_OK && ringkv_open_reader(&view, &forgetful) == RINGKV_OK);
    ringkv_item first{}, item;
    uint64_t counter = 0;
    do {
        set_item(table, "key", ++counter, value_length);
        publish_watermarks(table);
        if (counter == 1) CHECK(ringkv_get(paused, to_bytes("key"), &first) == RINGKV_OK);
        CHECK(counter < 100);
    } while (ringkv_get(forgetful, to_bytes("key"), &item) == RINGKV_OK);
    CHECK(ringkv_get(forgetful, to_bytes("key"), &item) == RINGKV_OVERLOADED);
    CHECK(counter > 64 && strstr(ringkv_get_last_error(), "ringkv_end_tick") != nullptr);
    ringkv_end_tick(forgetful);
    CHECK(ringkv_get(forgetful, to_bytes("key"), &item) == RINGKV_OK && item.counter == counter);
    for (int step = 0; step < 200; step++) {
        set_item(table, "key", ++counter, value_length);
        publish_watermarks(table);
    }
    CHECK(first.value.data[value_length - 1] == 1 && ringkv_get(paused, to_bytes("key"), &item) == RINGKV_OK && item.counter == counter);
    ringkv_close_reader(paused);
    ringkv_close_reader(forgetful);
    bridge_close_table(table);
}

void test_removed_keys_are_bounded() {
    constexpr size_t max_bytes = 50'000, key_length = 500;
    bridge_table *table = bridge_create_table(max_bytes);
    ringkv_view view{0, table->self};
    ringkv_reader *reader;
    CHECK(ringkv_open_reader(&view, &reader) == RINGKV_OK);
    const ringkv_item *changes;
    auto take_changes = [&] {
        size_t change_count;
        CHECK(ringkv_take_changes(reader, &changes, &change_count) == RINGKV_OK);
        return change_count;
    };
    auto set_and_remove_key = [&](const std::string &key) {
        set_item(table, key, 2, 2);
        set_item(table, key, 3, 3);
        bridge_remove_key(table, key.data(), key.size());
    };
    bridge_set_prefix(table, "k", 1, 1);
    set_item(table, "k/reported", 1, 1);
    publish_watermarks(table);
    CHECK(take_changes() == 1);
    for (size_t round = 0; round < 1000; round++) {
        set_and_remove_key("k/within the limit");
        CHECK(table->batch.key_lengths.size() == 1);
    }
    CHECK(take_changes() == 1);

    set_and_remove_key("k/reported");
    set_and_remove_key("k/reported");
    set_item(table, "k/live", 1, 1);
    table->started_take_count++;
    set_and_remove_key("k/during a take");
    table->finished_take_count++;
    for (size_t index = 0; index < 1000 || table->batch.unreported_bytes > 0; index++) {
        set_and_remove_key(std::string(key_length, 'k') + std::to_string(index));
        CHECK(table->batch.key_bytes.size() + table->batch.removed_keys.size() * key_length <= max_bytes / 3);
    }
    CHECK(take_changes() == 3 && !changes[0].is_found && changes[1].is_found && !changes[2].is_found);
    ringkv_close_reader(reader);
    bridge_close_table(table);
}

void test_removed_keys_are_dropped_in_steps() {
    constexpr size_t key_count = 20'000;
    // The first take interrupts a drop, and the second follows several.
    for (size_t removed_count : {1'000, 10'000}) {
        bridge_table *table = bridge_create_table(500'000);
        ringkv_view view{0, table->self};
        ringkv_reader *reader;
        const ringkv_item *changes;
        size_t count;
        bridge_set_prefix(table, "k", 1, 1);
        publish_watermarks(table);
        CHECK(ringkv_open_reader(&view, &reader) == RINGKV_OK && ringkv_take_changes(reader, &changes, &count) == RINGKV_OK);
        for (size_t index = 0; index < key_count; index++) set_item(table, "k" + std::to_string(index), index + 1, 1);
        for (size_t index = 0; index < removed_count; index++) {
            const std::string key = "k" + std::to_string(2 * index);
            const size_t previous_count = table->batch.removed_keys.size();
            bridge_remove_key(table, key.data(), key.size());
            CHECK(table->batch.removed_keys.size() + 100 > previous_count);
        }
        CHECK(ringkv_take_changes(reader, &changes, &count) == RINGKV_OK && count < key_count);
        size_t found_count = 0, last_counter = 0;
        for (const ringkv_item *item = changes; item < changes + count; item++) {
            if (!item->is_found) continue;
            CHECK(item->counter > last_counter);
            last_counter = item->counter;
            found_count++;
        }
        CHECK(found_count == key_count - removed_count);
        ringkv_close_reader(reader);
        bridge_close_table(table);
    }
}

size_t count_listed_records(bridge_table *table) {
    size_t listed_count = 0;
    for (ringkv::CellArray *cells : table->shards) {
        for (size_t index = 0; index <= cells->mask; index++) {
            const ringkv::Record *record = cells->get_cell(index).record;
            listed_count += record != nullptr && record->batch_number != 0;
        }
    }
    return listed_count;
}

constexpr size_t kLargeKeyCount = 100'000;
// after_unlock runs after each unlock of observed_mutex.
pthread_mutex_t *observed_mutex = nullptr;
std::function<void()> after_unlock;

void take_all_changes(ringkv_view &view, size_t expected_count) {
    publish_watermarks(view.table.get());
    ringkv_reader *reader;
    CHECK(ringkv_open_reader(&view, &reader) == RINGKV_OK);
    const ringkv_item *changes;
    size_t count;
    CHECK(ringkv_take_changes(reader, &changes, &count) == RINGKV_OK);
    CHECK(count == expected_count);
    ringkv_close_reader(reader);
}

// Prints the most records that one insertion moves to new arrays, and the most keys that the first take lists while it holds write_mutex.
void print_largest_steps() {
    bridge_table *table = bridge_create_table(1 << 30);
    ringkv_view view{0, table->self};
    size_t max_moved_count = 0, max_listed_count = 0;
    std::vector<ringkv::CellArray *> previous(std::begin(table->shards), std::end(table->shards));
    for (size_t index = 0; index < kLargeKeyCount; index++) {
        set_item(table, get_key(index), 1, 1);
        size_t moved_count = 0;
        for (size_t shard_index = 0; shard_index < ringkv::kShardCount; shard_index++) {
            ringkv::CellArray *cells = table->shards[shard_index];
            if (std::exchange(previous[shard_index], cells) == cells) continue;
            for (size_t cell_index = 0; cell_index <= cells->mask; cell_index++) moved_count += cells->get_cell(cell_index).record != nullptr;
        }
        max_moved_count = std::max(max_moved_count, moved_count);
    }
    size_t previous_count = 0;
    observed_mutex = table->write_mutex.native_handle();
    after_unlock = [&] {
        const size_t listed_count = count_listed_records(table);
        max_listed_count = std::max(max_listed_count, listed_count - std::exchange(previous_count, listed_count));
    };
    take_all_changes(view, kLargeKeyCount);
    observed_mutex = nullptr;
    CHECK(previous_count == kLargeKeyCount);
    bridge_close_table(table);
    printf("%zu %zu\n", max_moved_count, max_listed_count);
}

// A take returns each key once, although all have changed between the steps that list them.
void test_changes_between_listing_steps() {
    bridge_table *table = bridge_create_table(1 << 30);
    ringkv_view view{0, table->self};
    for (size_t index = 0; index < kLargeKeyCount; index++) set_item(table, get_key(index), 1, 1);
    for (size_t listed_count = 0; listed_count < kLargeKeyCount / 4;) listed_count += table->track_next_shard();
    for (size_t index = 0; index < kLargeKeyCount; index++) set_item(table, get_key(index), 2, 1);
    take_all_changes(view, kLargeKeyCount);
    CHECK(count_listed_records(table) == kLargeKeyCount);
    bridge_close_table(table);
}

}  // namespace

// The linker's option --wrap=pthread_mutex_unlock defines these names.
extern "C" int __real_pthread_mutex_unlock(pthread_mutex_t *mutex);
extern "C" int __wrap_pthread_mutex_unlock(pthread_mutex_t *mutex) {
    const int result = __real_pthread_mutex_unlock(mutex);
    if (mutex == observed_mutex) after_unlock();
    return result;
}

int main(int argument_count, char **arguments) {
    if (argument_count > 1 && std::string_view(arguments[1]) == "largest-steps") {
        print_largest_steps();
        test_changes_between_listing_steps();
        return 0;
    }
    if (argument_count > 1) {
        test_memory_limit();
        return 0;
    }
    test_concurrent_readers();
    test_repeated_changes();
    test_groups();
    test_constant_groups();
    test_fork_in_group();
    test_memory_limit();
    test_removed_keys_are_bounded();
    test_removed_keys_are_dropped_in_steps();
}
