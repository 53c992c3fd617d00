// The writer's side of a table. reader.cc has the other.
#include "table.hh"

#include <algorithm>
#include <random>

using namespace ringkv;

namespace {

constexpr size_t kMinCellCount = 16;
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

}  // namespace

bridge_table::bridge_table(size_t max_reserved_bytes) : hash_seed(draw_seed()), reclaimer(max_reserved_bytes) {
    for (auto &watermark : watermarks) watermark = kNoWatermark;
    resize_cells();
}

bridge_table::~bridge_table() {
    CellArray *current = cells;
    for (size_t index = 0; index <= current->mask; index++) operator delete(current->get_cell(index).record);
    operator delete(current);
}

Cell *bridge_table::find_cell(uint64_t tag, std::string_view key) {
    for (size_t index = tag >> kTagHashShift;; index++) {
        Cell &cell = cells.load()->get_cell(index);
        if (cell.tag == 0) return nullptr;
        const Record *record = cell.record;
        if ((cell.tag ^ tag) <= kTagBucketMask && record != nullptr && record->get_key() == key) return &cell;
    }
}

// A replaced array never changes again, so a reader that still probes it gets an earlier state.
void bridge_table::resize_cells() {
    size_t cell_count = kMinCellCount;
    while (cell_count < 3 * (record_count + 1)) cell_count *= 2;
    CellArray fields{{}, cell_count - 1};
    Block *block = reclaimer.allocate_block(fields.get_byte_count());
    fields.birth_era = block->birth_era;
    CellArray *resized = new (block) CellArray(fields), *previous = cells;
    std::uninitialized_value_construct_n(&resized->get_cell(0), cell_count);
    for (size_t index = 0; previous != nullptr && index <= previous->mask; index++) {
        Cell &cell = previous->get_cell(index);
        if (cell.record != nullptr) insert_record(*resized, cell.tag, cell.record);
    }
    used_count = record_count;
    cells = resized;
    if (previous != nullptr) reclaimer.retire_block(previous, previous->get_byte_count());
}

const Record *bridge_table::replace_record(uint64_t tag, std::string_view key, Record *record) {
    Cell *cell = find_cell(tag, key);
    if (group_sequence % 2 == 1 && (cell == nullptr || record == nullptr)) group_stamps[kUnknownBucket] = group_sequence + 1;
    if (cell != nullptr) {
        Record *previous = cell->record.exchange(record);
        record_count -= record == nullptr;
        reclaimer.retire_block(previous, previous->get_byte_count());
        return previous;
    }
    if (record != nullptr) {
        // A key that may have a tag is inserted in a group. A reader that has missed it must not go on to see a
        // later commit that includes it, and one that finds it must see the commits that were published before.
        const bool needs_group = group_sequence % 2 == 0 && key.find('{') != key.npos;
        if (2 * (used_count + 1) > cells.load()->mask) resize_cells();
        if (needs_group) {
            bridge_begin_group(this, tag & kTagBucketMask);
            group_stamps[kUnknownBucket] = group_sequence + 1;
        }
        used_count += insert_record(*cells, tag, record);
        record_count++;
        if (needs_group) bridge_end_group(this);
    }
    return nullptr;
}

void bridge_table::mark_changed(std::string_view key) {
    if (!is_tracking_changes) return;
    std::lock_guard lock(changes_mutex);
    changed_keys.emplace(key, 0);
}

bridge_table *bridge_create_table(int64_t max_bytes) {
    auto table = std::make_shared<bridge_table>(static_cast<size_t>(max_bytes) + kReservationMarginBytes);
    table->self = table;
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

void bridge_set_item(bridge_table *table, uint32_t bucket, ringkv_item header, const char *key, const char *value, const char *owner) {
    std::lock_guard lock(table->write_mutex);
    Record *record = create_record(table->reclaimer, header, key, value, owner);
    const Record *previous = table->replace_record(table->hash_key(record->get_key()) | bucket, record->get_key(), record);
    bool has_new_version = previous == nullptr || previous->generation != record->generation || previous->counter != record->counter;
    // A tombstone whose version is forgotten is no change. A value that becomes absent is.
    if (record->has_version() ? has_new_version : previous != nullptr && previous->is_found) table->mark_changed(record->get_key());
}

void bridge_remove_key(bridge_table *table, const char *key, size_t length) {
    std::lock_guard lock(table->write_mutex);
    const Record *previous = table->replace_record(table->hash_key({key, length}), {key, length}, nullptr);
    // Under a loaded prefix the key has become absent. Otherwise ringkv_take_changes skips it.
    if (previous != nullptr && previous->is_found) table->mark_changed({key, length});
}

void bridge_begin_group(bridge_table *table, uint32_t bucket) { table->group_stamps[bucket] = ++table->group_sequence + 1; }

void bridge_end_group(bridge_table *table) { ++table->group_sequence; }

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
