// Interval-based memory reclamation: one writer frees what no reader can still point to.
//
// The writer advances an era counter. A block lives from its birth era to its retirement era, and
// a reader reserves the eras from its first read to its last. So a paused reader keeps only the
// blocks that were alive while it read, and never the ones that were created later.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace ringkv {

constexpr size_t kCacheLineBytes = 64;

// The first member of every allocation that readers can reach.
struct Block {
    uint64_t birth_era;
};

struct alignas(kCacheLineBytes) Reservation {
    // The reserved eras, inclusive. last_era is 0 if there are none.
    std::atomic<uint64_t> first_era{0}, last_era{0};
    // Equals first_era if the reservation keeps more than the limit.
    std::atomic<uint64_t> refused_era{0};

    void release() { last_era.store(0, std::memory_order_release); }
    bool is_refused() const {
        return last_era.load(std::memory_order_relaxed) != 0 &&
               refused_era.load(std::memory_order_relaxed) == first_era.load(std::memory_order_relaxed);
    }
};

class Reclaimer {
public:
    explicit Reclaimer(size_t max_reserved_bytes) : max_reserved_bytes_(max_reserved_bytes) {}
    ~Reclaimer();

    // Reports whether reservation covers the pointers that its reader has loaded since the last
    // call. If not, it extends reservation, and the reader must load them again from the root.
    bool validate(Reservation &reservation) const {
        uint64_t era = era_.load(std::memory_order_acquire), last_era = reservation.last_era.load(std::memory_order_relaxed);
        if (era == last_era) return true;
        if (last_era == 0) reservation.first_era.store(era, std::memory_order_relaxed);
        reservation.last_era.store(era);
        return false;
    }

    Block *allocate_block(size_t byte_count);

    // One thread at a time may call the methods below.
    void add_reservation(Reservation *reservation);
    void remove_reservation(Reservation *reservation);
    // block must be unlinked.
    void retire_block(Block *block, size_t byte_count);
    // Frees retired blocks, if enough bytes or time have accumulated to pay for the scan.
    void collect_blocks(int64_t now);

private:
    struct RetiredBlock {
        Block *block;
        uint64_t birth_era, retirement_era;
        size_t byte_count;
    };

    alignas(kCacheLineBytes) std::atomic<uint64_t> era_{1};

    alignas(kCacheLineBytes) const size_t max_reserved_bytes_;
    std::vector<RetiredBlock> retired_;
    // retired_bytes_ is the size of retired_, and kept_bytes_ its size after the last collection.
    size_t retired_bytes_ = 0, kept_bytes_ = 0;
    int64_t collection_time_ = 0;
    std::vector<Reservation *> reservations_;
};

}  // namespace ringkv
