// The native copy of a view: a hash table that the Go half writes, and readers read without locks.
#pragma once

#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_set>

#include "reclaimer.hh"
#include "status.hh"

namespace ringkv {

constexpr int64_t kNoWatermark = INT64_MAX;

// One immutable state of a key, or a loaded prefix. Its key, owner and value follow it.
struct Record : Block {
    uint64_t generation, counter;
    uint32_t value_length;
    uint16_t key_length;
    uint8_t owner_length;
    bool is_found;
    // Whether the key had no version when batch_number first listed it, so that no take has returned one since. Only the writer uses it.
    bool is_unreported = false;
    // The number of the last ChangeBatch that lists the key. Only the writer uses it.
    uint64_t batch_number = 0;

    const char *get_data() const { return reinterpret_cast<const char *>(this + 1); }
    std::string_view get_key() const { return {get_data(), key_length}; }
    size_t get_byte_count() const { return sizeof(Record) + key_length + owner_length + value_length; }
    bool has_version() const { return generation != 0 || counter != 0; }
};

// A tag is the key's hash, with the low bits replaced by its bucket and these flags.
constexpr uint64_t kTagBucketMask = BRIDGE_BUCKET_COUNT - 1, kTagUsed = 1 << 8, kTagPrefix = 1 << 9;
constexpr int kTagHashShift = 10;

// Stands for the bucket of a key that has no record, which readers cannot compute.
constexpr uint32_t kUnknownBucket = BRIDGE_BUCKET_COUNT;

// The keys that have changed between two takes, each once.
struct ChangeBatch {
    // The keys, back to back. It is no string, so that moving it keeps their addresses.
    std::vector<char> key_bytes;
    std::vector<uint16_t> key_lengths;
    // The batch's keys that have no record to hold the batch's number, each with its Record::is_unreported.
    // A hash table would block the client's loop whenever it grows.
    std::map<std::string, bool, std::less<>> removed_keys;
    // The memory of the unreported ones.
    size_t unreported_bytes = 0;
    // A drop in progress has examined the first examined_count keys, and moved those that remain to the first kept_count.
    size_t examined_count = 0, examined_bytes = 0, kept_count = 0, kept_bytes = 0;

    // Takes one step of a pass that drops the unreported ones of removed_keys.
    void drop_unreported_keys();
    // Ends that pass, if there is one. It must precede any read of key_bytes or key_lengths.
    void finish_drop();
};

struct Cell {
    // 0 ends a probe sequence. A removed key leaves its tag, until another key takes the cell.
    std::atomic<uint64_t> tag;
    std::atomic<Record *> record;
};

// An open-addressing array, at most half used. Its mask + 1 cells follow it.
struct CellArray : Block {
    size_t mask;

    Cell &get_cell(size_t index) { return reinterpret_cast<Cell *>(this + 1)[index & mask]; }
    size_t get_byte_count() const { return sizeof(CellArray) + (mask + 1) * sizeof(Cell); }
};

// A table is split by the top bits of the hash, so that no resize or listing holds write_mutex for more than one shard:
// 12,000 records of 3 million.
constexpr int kShardBits = 8;
constexpr size_t kShardCount = size_t{1} << kShardBits;

inline size_t get_shard_index(uint64_t tag) { return tag >> (64 - kShardBits); }

// used_count includes the cells of removed keys; record_count does not.
struct ShardUsage {
    size_t used_count = 0, record_count = 0;
};

// A change that waits for the end of its group. record is NULL for a removal.
struct StagedChange {
    uint64_t tag;
    Record *record;
    std::string removed_key;
};

}  // namespace ringkv

struct bridge_table {
    explicit bridge_table(size_t max_reserved_bytes);
    ~bridge_table();

    // Returns the tag of key, with bucket 0.
    uint64_t hash_key(std::string_view key) const;

    // The writer's methods. The caller holds write_mutex.
    ringkv::Cell *find_cell(uint64_t tag, std::string_view key);
    // Sets the record of key, or removes it if record is NULL. It returns the previous record, which is retired.
    const ringkv::Record *replace_record(uint64_t tag, std::string_view key, ringkv::Record *record);
    void apply_change(const ringkv::StagedChange &change);
    void begin_publication(uint32_t bucket) { group_stamps[bucket] = ++group_sequence + 1; }
    void end_publication() { ++group_sequence; }
    void resize_shard(size_t shard_index);
    // Starts to track the changes of one more shard, if any is left, and marks its keys that have a version as changed. It returns their number.
    size_t track_next_shard();
    // Lists key in the open batch if is_changed. Either record may be NULL. earlier_take_count is finished_take_count from before record was readable.
    void track_change(std::string_view key, const ringkv::Record *previous, ringkv::Record *record, bool is_changed, uint64_t earlier_take_count);

    // Readers load the fields of this group.
    std::atomic<ringkv::CellArray *> shards[ringkv::kShardCount] = {};
    const uint64_t hash_seed;
    std::atomic<bool> is_closed{false};
    // Bit n is set while a prefix of n bytes is loaded.
    std::atomic<uint64_t> prefix_lengths[BRIDGE_MAX_KEY_BYTES / 64 + 1] = {};
    // A bucket's keys reflect every write that was saved before its watermark.
    alignas(ringkv::kCacheLineBytes) std::atomic<int64_t> watermarks[BRIDGE_BUCKET_COUNT];
    std::atomic<int64_t> oldest_watermark{ringkv::kNoWatermark};
    std::atomic<bool> has_evicted_watches{false};
    // A sequence lock for groups, which is odd during one. A bucket's stamp is the sequence at the end
    // of its last group, and is set before that changes any key. kUnknownBucket's follows insertions and removals.
    alignas(ringkv::kCacheLineBytes) std::atomic<uint64_t> group_sequence{0};
    std::atomic<uint64_t> group_stamps[BRIDGE_BUCKET_COUNT + 1] = {};
    ringkv::Reclaimer reclaimer;

    // The open group, which no reader can reach. group_bucket is kUnknownBucket if there is none.
    uint32_t group_bucket = ringkv::kUnknownBucket;
    std::vector<ringkv::StagedChange> staged_changes;

    // Readers see a consistent table whenever this is free, so a fork waits for it.
    std::mutex write_mutex;
    ringkv::ShardUsage usages[ringkv::kShardCount];
    uint32_t prefix_counts[BRIDGE_MAX_KEY_BYTES + 1] = {};
    // The first ringkv_take_changes raises this to kShardCount, under write_mutex.
    std::atomic<size_t> tracked_shard_count{0};
    std::mutex changes_mutex;
    ringkv::ChangeBatch batch;
    uint64_t batch_number = 1;
    std::atomic<uint64_t> started_take_count{0}, finished_take_count{0};
    // The limit on ChangeBatch::unreported_bytes.
    size_t max_unreported_bytes = 0;

    // The reference of the Go half, until bridge_close_table.
    std::shared_ptr<bridge_table> self;
};

struct ringkv_view {
    uintptr_t handle;
    std::shared_ptr<bridge_table> table;
};

// A multiply-and-fold hash over 8-byte words, of which the last may overlap its predecessor.
inline uint64_t bridge_table::hash_key(std::string_view key) const {
    auto mix = [](uint64_t word) {
        __uint128_t product = static_cast<__uint128_t>(word) * 0x9e3779b97f4a7c15;
        return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
    };
    auto load_word = [&](size_t offset) {
        uint64_t word;
        std::memcpy(&word, key.data() + offset, sizeof word);
        return word;
    };
    uint64_t hash = hash_seed * (2 * key.size() + 1), last_word = 0;
    if (key.size() >= 8) {
        for (size_t offset = 0; offset + 8 < key.size(); offset += 8) hash = mix(hash ^ load_word(offset));
        last_word = load_word(key.size() - 8);
    } else {
        for (unsigned char byte : key) last_word = last_word << 8 | byte;
    }
    return mix(mix(hash ^ last_word)) << ringkv::kTagHashShift | ringkv::kTagUsed;
}
