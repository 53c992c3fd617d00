// The readers' side of a table.
#include <time.h>

#include <algorithm>
#include <bitset>
#include <chrono>
#include <thread>
#include <utility>

#include "table.hh"

using namespace ringkv;

struct ringkv_reader {
    Reservation reservation;
    std::shared_ptr<bridge_table> table;
    // The result of the last ringkv_take_changes.
    std::vector<ChangeBatch> batches;
    std::vector<ringkv_item> changes;
};

#ifndef _WIN32
// CLOCK_BOOTTIME counts suspend and needs no system call, but NTP may slow it by 10%, which the factor of 9/8 covers.
int64_t bridge_read_clock(void) {
    timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    int64_t nanoseconds = now.tv_sec * int64_t{1'000'000'000} + now.tv_nsec;
    return nanoseconds + nanoseconds / 8;
}
#endif

namespace {

// About the number of cache misses that a core can have outstanding.
constexpr size_t kPrefetchCount = 16;
// After this many attempts that a group has overlapped, a read excludes the writer.
constexpr int kMaxUnlockedAttempts = 8;
constexpr Record kAbsentRecord{};

struct Lookup {
    const Record *record = nullptr;
    int64_t watermark = kNoWatermark;
    uint32_t bucket = kUnknownBucket;
};

// Makes one attempt at find_record. It fails if the table has changed in a way that the result could miss.
inline bool try_find_record(ringkv_reader &reader, uint64_t tag, std::string_view key, Lookup &result) {
    bridge_table &table = *reader.table;
    const auto &shard = table.shards[get_shard_index(tag)];
    CellArray *cells = shard;
    if (!table.reclaimer.validate(reader.reservation)) return false;
    for (size_t index = tag >> kTagHashShift;; index++) {
        Cell &cell = cells->get_cell(index);
        uint64_t cell_tag = cell.tag;
        if (cell_tag == 0) {
            result = {};
            return true;
        }
        if ((cell_tag ^ tag) > kTagBucketMask) continue;
        // The first load cannot be ahead of the record. The second covers a key that was just watched again.
        const auto &watermark = table.watermarks[cell_tag & kTagBucketMask];
        int64_t earlier_watermark = watermark;
        const Record *record = cell.record;
        // The watermarks advance past a replaced array.
        if (!table.reclaimer.validate(reader.reservation) || shard != cells) return false;
        if (record != nullptr && record->get_key() == key) {
            result = {record, std::min(earlier_watermark, watermark.load()), static_cast<uint32_t>(cell_tag & kTagBucketMask)};
            return true;
        }
    }
}

inline Lookup find_record(ringkv_reader &reader, uint64_t tag, std::string_view key) {
    Lookup result;
    while (!try_find_record(reader, tag, key, result)) {
    }
    return result;
}

// The slow path of a read. A key is absent only if one watch of a prefix spans the lookup that misses it.
Lookup find_under_prefix(ringkv_reader &reader, uint64_t tag, std::string_view key) {
    bridge_table &table = *reader.table;
    for (size_t word = 0; key.size() <= BRIDGE_MAX_KEY_BYTES && word <= key.size() / 64; word++) {
        for (uint64_t bits = table.prefix_lengths[word]; bits != 0; bits &= bits - 1) {
            size_t length = 64 * word + __builtin_ctzll(bits);
            if (length > key.size()) break;
            std::string_view prefix = key.substr(0, length);
            uint64_t prefix_tag = table.hash_key(prefix) | kTagPrefix;
            const Record *watch = find_record(reader, prefix_tag, prefix).record;
            if (watch == nullptr) continue;
            int64_t watermark = table.oldest_watermark;
            if (Lookup found = find_record(reader, tag, key); found.record != nullptr) return found;
            if (find_record(reader, prefix_tag, prefix).record == watch) return {&kAbsentRecord, watermark};
        }
    }
    return {};
}

void set_unwatched(ringkv_bytes key, ringkv_item &item) {
    item = {};
    item.key = key;
    item.lag_nanoseconds = INT64_MAX;
    item.reserved = kUnknownBucket;
}

bool is_unwatched(const ringkv_item &item) { return item.lag_nanoseconds == INT64_MAX; }

// Sets every field of item, with the lag as of now and the bucket in reserved, and reports whether key is watched.
inline bool read_item(ringkv_reader &reader, uint64_t tag, ringkv_bytes key, int64_t now, ringkv_item &item) {
    Lookup found = find_record(reader, tag, to_string_view(key));
    if (found.record == nullptr) found = find_under_prefix(reader, tag, to_string_view(key));
    if (found.watermark == kNoWatermark || reader.table->is_closed.load(std::memory_order_relaxed)) {
        set_unwatched(key, item);
        return false;
    }
    const Record &record = *found.record;
    const char *owner = record.get_data() + record.key_length;
    item = {key, {owner + record.owner_length, record.value_length}, {owner, record.owner_length},
            record.generation, record.counter, std::max<int64_t>(now - found.watermark, 0), record.is_found, found.bucket};
    return true;
}

bool is_refused(const ringkv_reader *reader) { return reader == nullptr || reader->reservation.is_refused(); }

ringkv_status report_refusal(const ringkv_reader *reader) {
    if (reader == nullptr) return report_error(RINGKV_INVALID, "reader is NULL");
    return report_error(RINGKV_OVERLOADED, "the reader keeps more replaced values than the view's max_bytes: call ringkv_end_tick after each tick");
}

ringkv_status report_unwatched() { return report_error(RINGKV_NOT_WATCHED, "a key is not watched, or not yet loaded"); }

// Computes the tags of keys, and loads their cells and then their records, so that the cache misses overlap.
void prefetch_records(ringkv_reader &reader, const ringkv_bytes *keys, size_t count, uint64_t *tags) {
    Cell *first_cells[kPrefetchCount];
    for (size_t index = 0; index < count; index++) {
        tags[index] = reader.table->hash_key(to_string_view(keys[index]));
        CellArray *cells;
        do {
            cells = reader.table->shards[get_shard_index(tags[index])];
        } while (!reader.table->reclaimer.validate(reader.reservation));
        first_cells[index] = &cells->get_cell(tags[index] >> kTagHashShift);
        __builtin_prefetch(first_cells[index]);
    }
    for (size_t index = 0; index < count; index++) {
        auto address = reinterpret_cast<uintptr_t>(first_cells[index]->record.load(std::memory_order_relaxed));
        __builtin_prefetch(reinterpret_cast<const void *>(address));
        __builtin_prefetch(reinterpret_cast<const void *>(address + kCacheLineBytes));
    }
}

// Is read_item for each key, and reports whether all are watched.
bool read_items(ringkv_reader &reader, const ringkv_bytes *keys, size_t count, int64_t now, ringkv_item *items) {
    bool are_all_watched = true;
    for (size_t start = 0; start < count; start += kPrefetchCount) {
        uint64_t tags[kPrefetchCount];
        size_t batch_count = std::min(kPrefetchCount, count - start);
        prefetch_records(reader, keys + start, batch_count, tags);
        for (size_t index = 0; index < batch_count; index++) {
            are_all_watched &= read_item(reader, tags[index], keys[start + index], now, items[start + index]);
        }
    }
    return are_all_watched;
}

// Makes the items of each bucket come from one moment between two groups. Create it before the first read.
class GroupCheck {
public:
    explicit GroupCheck(ringkv_reader &reader) : reader_(reader), sequence_(load_sequence()) { unchecked_buckets_.set(); }

    // Must follow any other read into the items after the first reread_items.
    void add_item(const ringkv_item &item) { unchecked_buckets_.set(item.reserved); }

    // Reads again the items that a group may have overlapped, and reports whether there were any. A bucket that
    // passes is not checked again, so the repetitions shrink unless groups keep coming to the same buckets.
    bool reread_items(ringkv_item *items, size_t count, int64_t now) {
        bridge_table &table = *reader_.table;
        if (table.group_sequence == sequence_ && forced_buckets_.none()) return false;
        if (++attempt_count_ == kMaxUnlockedAttempts) write_lock_ = std::unique_lock(table.write_mutex);
        const uint64_t previous_sequence = std::exchange(sequence_, load_sequence());
        Buckets dirty_buckets = std::exchange(forced_buckets_, {});
        for (size_t bucket = 0; bucket < dirty_buckets.size(); bucket++) {
            if (unchecked_buckets_[bucket] && table.group_stamps[bucket] > previous_sequence) dirty_buckets.set(bucket);
        }
        // A key with no record may belong to any bucket that is read again.
        unchecked_buckets_.reset().set(kUnknownBucket);
        bool has_reread = false;
        for (ringkv_item *item = items; item < items + count; item++) {
            const uint32_t previous_bucket = item->reserved;
            if (!dirty_buckets[previous_bucket]) continue;
            read_item(reader_, table.hash_key(to_string_view(item->key)), item->key, now, *item);
            unchecked_buckets_.set(previous_bucket);
            if (item->reserved != previous_bucket) forced_buckets_.set(item->reserved);
            has_reread = true;
        }
        return has_reread;
    }

private:
    using Buckets = std::bitset<kUnknownBucket + 1>;

    // Returns the sequence of the last complete group.
    uint64_t load_sequence() const { return reader_.table->group_sequence & ~uint64_t{1}; }

    ringkv_reader &reader_;
    uint64_t sequence_;
    int attempt_count_ = 0;
    std::unique_lock<std::mutex> write_lock_;
    // A forced bucket has gained an item that is newer than its others.
    Buckets unchecked_buckets_, forced_buckets_;
};

// Moves the table's changed keys to the reader, and reads them into its changes.
void collect_changes(ringkv_reader &reader, int64_t now, GroupCheck &check) {
    bridge_table &table = *reader.table;
    ChangeBatch &taken = reader.batches.emplace_back();
    {
        std::lock_guard lock(table.changes_mutex);
        std::swap(taken, table.batch);
        table.batch_number++;
    }
    taken.finish_drop();
    std::vector<ringkv_bytes> keys;
    keys.reserve(taken.key_lengths.size());
    const char *next = taken.key_bytes.data();
    for (size_t length : taken.key_lengths) keys.push_back({std::exchange(next, next + length), length});
    std::vector<ringkv_item> &changes = reader.changes;
    if (!changes.empty() && !keys.empty()) {
        // An earlier batch of this call may have some of the keys.
        std::unordered_set<std::string_view> repeated_keys;
        for (ringkv_bytes key : keys) repeated_keys.insert(to_string_view(key));
        auto is_repeated = [&](const ringkv_item &item) { return repeated_keys.count(to_string_view(item.key)) > 0; };
        changes.erase(std::remove_if(changes.begin(), changes.end(), is_repeated), changes.end());
    }
    const size_t first_index = changes.size();
    changes.resize(first_index + keys.size());
    read_items(reader, keys.data(), keys.size(), now, changes.data() + first_index);
    for (size_t index = first_index; index < changes.size(); index++) check.add_item(changes[index]);
}

// Marks every key with a version as changed, unless that has been done.
void start_tracking_changes(bridge_table &table) {
    constexpr size_t kMinKeysBeforeSleep = 1000;
    while (table.tracked_shard_count < kShardCount) {
        std::unique_lock lock(table.write_mutex);
        const size_t listed_count = table.track_next_shard();
        lock.unlock();
        // The mutex is not fair: this thread would take it again before the writer has woken.
        if (listed_count >= kMinKeysBeforeSleep) std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
}

}  // namespace

ringkv_status ringkv_open_reader(ringkv_view *view, ringkv_reader **reader) {
    if (view == nullptr || reader == nullptr) return report_error(RINGKV_INVALID, "view or reader is NULL");
    *reader = new ringkv_reader{{}, view->table, {}, {}};
    std::lock_guard lock(view->table->write_mutex);
    view->table->reclaimer.add_reservation(&(*reader)->reservation);
    return RINGKV_OK;
}

void ringkv_close_reader(ringkv_reader *reader) {
    if (reader == nullptr) return;
    {
        std::lock_guard lock(reader->table->write_mutex);
        reader->table->reclaimer.remove_reservation(&reader->reservation);
    }
    delete reader;
}

ringkv_status ringkv_get(ringkv_reader *reader, ringkv_bytes key, ringkv_item *item) {
    if (item == nullptr) return report_error(RINGKV_INVALID, "item is NULL");
    if (is_refused(reader) || has_null_data(key)) {
        set_unwatched(key, *item);
        return is_refused(reader) ? report_refusal(reader) : report_null_data();
    }
    return read_item(*reader, reader->table->hash_key(to_string_view(key)), key, bridge_read_clock(), *item) ? RINGKV_OK : report_unwatched();
}

ringkv_status ringkv_get_many(ringkv_reader *reader, const ringkv_bytes *keys, size_t count, ringkv_item *items) {
    if (count > 0 && (keys == nullptr || items == nullptr)) return report_error(RINGKV_INVALID, "keys or items is NULL");
    if (is_refused(reader) || std::any_of(keys, keys + count, has_null_data)) {
        for (size_t index = 0; index < count; index++) set_unwatched(keys[index], items[index]);
        return is_refused(reader) ? report_refusal(reader) : report_null_data();
    }
    int64_t now = bridge_read_clock();
    GroupCheck check(*reader);
    bool are_all_watched = read_items(*reader, keys, count, now, items);
    while (check.reread_items(items, count, now)) are_all_watched = std::none_of(items, items + count, is_unwatched);
    return are_all_watched ? RINGKV_OK : report_unwatched();
}

ringkv_status ringkv_take_changes(ringkv_reader *reader, const ringkv_item **items, size_t *count) {
    if (items == nullptr || count == nullptr) return report_error(RINGKV_INVALID, "items or count is NULL");
    *items = nullptr;
    *count = 0;
    if (is_refused(reader)) return report_refusal(reader);
    bridge_table &table = *reader->table;
    start_tracking_changes(table);
    reader->batches.clear();
    reader->changes.clear();
    std::vector<ringkv_item> &changes = reader->changes;
    int64_t now = bridge_read_clock();
    GroupCheck check(*reader);
    table.started_take_count++;
    // A group that has touched one of the changes may have other keys, which are marked by its end.
    do {
        collect_changes(*reader, now, check);
    } while (check.reread_items(changes.data(), changes.size(), now));
    table.finished_take_count++;
    changes.erase(std::remove_if(changes.begin(), changes.end(), is_unwatched), changes.end());
    *items = reader->changes.data();
    *count = reader->changes.size();
    return RINGKV_OK;
}

void ringkv_end_tick(ringkv_reader *reader) {
    if (reader != nullptr) reader->reservation.release();
}

int64_t ringkv_get_lag(ringkv_view *view) {
    if (view == nullptr || view->table->has_evicted_watches) return INT64_MAX;
    return std::max<int64_t>(bridge_read_clock() - view->table->oldest_watermark, 0);
}
