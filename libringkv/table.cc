// The writer's side of a table. reader.cc has the other.
#include "table.hh"

#include <pthread.h>

#include <algorithm>
#include <random>
#include <unordered_set>
#include <utility>

using namespace ringkv;

namespace {

constexpr size_t kMinCellCount = 4;
// What a reader may keep beyond the size of its view.
constexpr size_t kReservationMarginBytes = 64 << 20;

Record *create_record(Reclaimer &reclaimer, const ringkv_item &header, const char *key, const char *value, const char *owner) {
    Record fields{{}, header.generation, header.counter, static_cast<uint32_t>(header.value.length),
                  static_cast<uint16_t>(header.key.length), static_cast<uint8_t>(header.owner.length), header.is_found != 0};
    Block *block = reclaimer.allocate_block(fields.get_byte_count());
    fields.birth_era = block->birth_era;
    Record *record = new (block) Record(fields);
    char *data = std::copy_n(key, header.key.length, reinterpret_cast<char *>(record + 1));
    std::copy_n(value, header.value.length, std::copy_n(owner, header.owner.length, data));
    return record;
}

// Stores a record whose key cells lacks, and reports whether it took a cell that was never used.
bool insert_record(CellArray &cells, uint64_t tag, Record *record) {
    size_t index = tag >> kTagHashShift;
    while (cells.get_cell(index).record.load() != nullptr) index++;
    cells.get_cell(index).record.store(record);
    return cells.get_cell(index).tag.exchange(tag) == 0;
}

uint64_t draw_seed() {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device) | 1;
}

// Every table of the process. It is never destroyed, because the Go half runs during exit.
struct Registry {
    std::mutex mutex;
    std::unordered_set<bridge_table *> tables;
};

Registry &registry = *new Registry;

#ifndef _WIN32
// A child has only the thread that forked, so no other thread may hold a mutex of a table, or be in a publication.
void lock_tables() {
    registry.mutex.lock();
    for (bridge_table *table : registry.tables) {
        table->write_mutex.lock();
        table->changes_mutex.lock();
    }
}

void unlock_tables() {
    for (bridge_table *table : registry.tables) {
        table->changes_mutex.unlock();
        table->write_mutex.unlock();
    }
    registry.mutex.unlock();
}

[[maybe_unused]] const int fork_handler_error = pthread_atfork(lock_tables, unlock_tables, unlock_tables);
#endif

// Approximates the memory of a removed key in a ChangeBatch.
size_t compute_removed_bytes(std::string_view key) { return 128 + 2 * key.size(); }

void submit_change(bridge_table &table, StagedChange change) {
    if (table.group_bucket != kUnknownBucket) return table.staged_changes.push_back(std::move(change));
    std::lock_guard lock(table.write_mutex);
    table.apply_change(change);
}

}  // namespace

bridge_table::bridge_table(size_t max_reserved_bytes) : hash_seed(draw_seed()), reclaimer(max_reserved_bytes) {
    for (auto &watermark : watermarks) watermark = kNoWatermark;
    for (size_t index = 0; index < kShardCount; index++) resize_shard(index);
    std::lock_guard lock(registry.mutex);
    registry.tables.insert(this);
}

bridge_table::~bridge_table() {
    {
        std::lock_guard lock(registry.mutex);
        registry.tables.erase(this);
    }
    for (CellArray *cells : shards) {
        for (size_t index = 0; index <= cells->mask; index++) operator delete(cells->get_cell(index).record);
        operator delete(cells);
    }
}

Cell *bridge_table::find_cell(uint64_t tag, std::string_view key) {
    CellArray *cells = shards[get_shard_index(tag)];
    for (size_t index = tag >> kTagHashShift;; index++) {
        Cell &cell = cells->get_cell(index);
        if (cell.tag == 0) return nullptr;
        const Record *record = cell.record;
        if ((cell.tag ^ tag) <= kTagBucketMask && record != nullptr && record->get_key() == key) return &cell;
    }
}

// A replaced array never changes again, so a reader that still probes it gets an earlier state.
void bridge_table::resize_shard(size_t shard_index) {
    ShardUsage &usage = usages[shard_index];
    size_t cell_count = kMinCellCount;
    while (cell_count < 3 * (usage.record_count + 1)) cell_count *= 2;
    CellArray fields{{}, cell_count - 1};
    Block *block = reclaimer.allocate_block(fields.get_byte_count());
    fields.birth_era = block->birth_era;
    CellArray *resized = new (block) CellArray(fields), *previous = shards[shard_index];
    std::uninitialized_value_construct_n(&resized->get_cell(0), cell_count);
    for (size_t index = 0; previous != nullptr && index <= previous->mask; index++) {
        Cell &cell = previous->get_cell(index);
        if (cell.record != nullptr) insert_record(*resized, cell.tag, cell.record);
    }
    usage.used_count = usage.record_count;
    shards[shard_index] = resized;
    if (previous != nullptr) reclaimer.retire_block(previous, previous->get_byte_count());
}

const Record *bridge_table::replace_record(uint64_t tag, std::string_view key, Record *record) {
    Cell *cell = find_cell(tag, key);
    const size_t shard_index = get_shard_index(tag);
    ShardUsage &usage = usages[shard_index];
    if (group_sequence % 2 == 1 && (cell == nullptr || record == nullptr)) group_stamps[kUnknownBucket] = group_sequence + 1;
    if (cell != nullptr) {
        Record *previous = cell->record.exchange(record);
        usage.record_count -= record == nullptr;
        reclaimer.retire_block(previous, previous->get_byte_count());
        return previous;
    }
    if (record != nullptr) {
        // A key that may have a tag is inserted in a group. A reader that has missed it must not go on to see a
        // later commit that includes it, and one that finds it must see the commits that were published before.
        const bool needs_group = group_sequence % 2 == 0 && key.find('{') != key.npos;
        if (2 * (usage.used_count + 1) > shards[shard_index].load()->mask) resize_shard(shard_index);
        if (needs_group) {
            begin_publication(tag & kTagBucketMask);
            group_stamps[kUnknownBucket] = group_sequence + 1;
        }
        usage.used_count += insert_record(*shards[shard_index], tag, record);
        usage.record_count++;
        if (needs_group) end_publication();
    }
    return nullptr;
}

void bridge_table::apply_change(const StagedChange &change) {
    const Record *record = change.record;
    const std::string_view key = record == nullptr ? change.removed_key : record->get_key();
    const uint64_t earlier_take_count = finished_take_count;
    const Record *previous = replace_record(change.tag, key, change.record);
    if (get_shard_index(change.tag) >= tracked_shard_count) return;
    // A value that becomes absent is a change, and a tombstone whose version is forgotten is none.
    // ringkv_take_changes skips a removed key, unless it is under a loaded prefix.
    bool is_changed = previous != nullptr && previous->is_found;
    if (record != nullptr && record->has_version()) is_changed = previous == nullptr || previous->generation != record->generation || previous->counter != record->counter;
    track_change(key, previous, change.record, is_changed, earlier_take_count);
}

size_t bridge_table::track_next_shard() {
    constexpr size_t kPrefetchDistance = 32;
    if (tracked_shard_count == kShardCount) return 0;
    CellArray *cells = shards[tracked_shard_count];
    size_t listed_count = 0;
    for (size_t index = 0; index <= cells->mask; index++) {
        __builtin_prefetch(cells->get_cell(index + kPrefetchDistance).record.load(std::memory_order_relaxed));
        Record *record = cells->get_cell(index).record;
        if (record == nullptr || !record->has_version()) continue;
        track_change(record->get_key(), nullptr, record, true, finished_take_count);
        listed_count++;
    }
    tracked_shard_count++;
    return listed_count;
}

void bridge_table::track_change(std::string_view key, const Record *previous, Record *record, bool is_changed, uint64_t earlier_take_count) {
    std::lock_guard lock(changes_mutex);
    bool is_listed = previous != nullptr && previous->batch_number == batch_number;
    // A take that overlaps the change may return record.
    bool is_unreported = is_listed ? previous->is_unreported : (previous == nullptr || !previous->has_version()) && started_take_count == earlier_take_count;
    if (previous == nullptr && !batch.removed_keys.empty()) {
        if (const auto removed = batch.removed_keys.extract(std::string(key))) {
            is_listed = true;
            is_unreported = removed.mapped();
            if (is_unreported) batch.unreported_bytes -= compute_removed_bytes(key);
        }
    }
    if (!is_listed && !is_changed) return;
    if (!is_listed) {
        batch.key_bytes.insert(batch.key_bytes.end(), key.begin(), key.end());
        batch.key_lengths.push_back(key.size());
    }
    if (record != nullptr) {
        record->batch_number = batch_number;
        record->is_unreported = is_unreported;
        return;
    }
    batch.removed_keys.emplace(key, is_unreported);
    if (is_unreported) batch.unreported_bytes += compute_removed_bytes(key);
    if (batch.unreported_bytes > max_unreported_bytes || batch.examined_count > 0) batch.drop_unreported_keys();
}

void ChangeBatch::drop_unreported_keys() {
    constexpr size_t kStepKeys = 32;
    for (const size_t end = std::min(examined_count + kStepKeys, key_lengths.size()); examined_count < end;) {
        const std::string_view key(key_bytes.data() + examined_bytes, key_lengths[examined_count++]);
        examined_bytes += key.size();
        if (const auto removed = removed_keys.find(key); removed != removed_keys.end() && removed->second) {
            unreported_bytes -= compute_removed_bytes(key);
            removed_keys.erase(removed);
            continue;
        }
        for (char byte : key) key_bytes[kept_bytes++] = byte;
        key_lengths[kept_count++] = key.size();
    }
    if (examined_count == key_lengths.size()) finish_drop();
}

void ChangeBatch::finish_drop() {
    key_bytes.erase(key_bytes.begin() + kept_bytes, key_bytes.begin() + examined_bytes);
    key_lengths.erase(key_lengths.begin() + kept_count, key_lengths.begin() + examined_count);
    examined_count = examined_bytes = kept_count = kept_bytes = 0;
}

bridge_table *bridge_create_table(int64_t max_bytes) {
    auto table = std::make_shared<bridge_table>(static_cast<size_t>(max_bytes) + kReservationMarginBytes);
    table->self = table;
    table->max_unreported_bytes = static_cast<size_t>(max_bytes) / 4;
    return table.get();
}

void bridge_close_table(bridge_table *table) {
    auto last_reference = std::move(table->self);
    table->is_closed = true;
}

void bridge_lower_watermarks(bridge_table *table, const int64_t *watermarks) {
    auto lower = [](std::atomic<int64_t> &current, int64_t limit) {
        if (limit < current) current = limit;
    };
    for (size_t bucket = 0; bucket < BRIDGE_BUCKET_COUNT; bucket++) lower(table->watermarks[bucket], watermarks[bucket]);
    lower(table->oldest_watermark, *std::min_element(watermarks, watermarks + BRIDGE_BUCKET_COUNT));
}

void bridge_set_watermarks(bridge_table *table, const int64_t *watermarks) {
    for (size_t bucket = 0; bucket < BRIDGE_BUCKET_COUNT; bucket++) table->watermarks[bucket].store(watermarks[bucket], std::memory_order_release);
    table->oldest_watermark = *std::min_element(watermarks, watermarks + BRIDGE_BUCKET_COUNT);
    std::lock_guard lock(table->write_mutex);
    table->reclaimer.collect_blocks(bridge_read_clock());
}

void bridge_set_eviction(bridge_table *table, int has_evicted_watches) { table->has_evicted_watches.store(has_evicted_watches != 0, std::memory_order_release); }

const char *bridge_set_item(bridge_table *table, uint32_t bucket, ringkv_item header, const char *key, const char *value, const char *owner) {
    Record *record = create_record(table->reclaimer, header, key, value, owner);
    submit_change(*table, {table->hash_key(record->get_key()) | bucket, record, {}});
    return record->get_data() + record->key_length + record->owner_length;
}

void bridge_remove_key(bridge_table *table, const char *key, size_t length) { submit_change(*table, {table->hash_key({key, length}), nullptr, {key, length}}); }

void bridge_begin_group(bridge_table *table, uint32_t bucket) { table->group_bucket = bucket; }

void bridge_end_group(bridge_table *table) {
    std::lock_guard lock(table->write_mutex);
    table->begin_publication(std::exchange(table->group_bucket, kUnknownBucket));
    for (const StagedChange &change : table->staged_changes) table->apply_change(change);
    table->end_publication();
    table->staged_changes.clear();
}

void bridge_set_prefix(bridge_table *table, const char *prefix, size_t length, int is_loaded) {
    std::lock_guard lock(table->write_mutex);
    ringkv_item header{};
    header.key.length = length;
    Record *record = is_loaded ? create_record(table->reclaimer, header, prefix, nullptr, nullptr) : nullptr;
    const Record *previous = table->replace_record(table->hash_key({prefix, length}) | kTagPrefix, {prefix, length}, record);
    table->prefix_counts[length] += (record != nullptr) - (previous != nullptr);
    uint64_t bit = uint64_t{1} << length % 64, other_bits = table->prefix_lengths[length / 64] & ~bit;
    table->prefix_lengths[length / 64] = table->prefix_counts[length] > 0 ? other_bits | bit : other_bits;
}
