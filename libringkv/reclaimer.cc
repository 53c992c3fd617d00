#include "reclaimer.hh"

#include <algorithm>

namespace ringkv {

constexpr size_t kCollectionBytes = 256 << 10;
constexpr int64_t kCollectionIntervalNanoseconds = 1'000'000'000;

Reclaimer::~Reclaimer() {
    for (const RetiredBlock &retired : retired_) operator delete(retired.block);
}

void Reclaimer::add_reservation(Reservation *reservation) { reservations_.push_back(reservation); }

void Reclaimer::remove_reservation(Reservation *reservation) { reservations_.erase(std::find(reservations_.begin(), reservations_.end(), reservation)); }

Block *Reclaimer::allocate_block(size_t byte_count) { return new (operator new(byte_count)) Block{era_.load()}; }

void Reclaimer::retire_block(Block *block, size_t byte_count) {
    retired_.push_back({block, block->birth_era, era_.load(), byte_count});
    retired_bytes_ += byte_count;
}

void Reclaimer::collect_blocks(int64_t now) {
    bool is_due = retired_bytes_ >= kept_bytes_ + kept_bytes_ / 8 + kCollectionBytes || now >= collection_time_ + kCollectionIntervalNanoseconds;
    if (retired_.empty() || !is_due) return;
    collection_time_ = now;
    // A reader that the scan below misses reserves the new era, in which nothing is retired yet.
    era_.fetch_add(1);
    auto kept_end = retired_.begin();
    for (Reservation *reservation : reservations_) {
        uint64_t last_era = reservation->last_era.load(), first_era = reservation->first_era.load();
        if (last_era == 0) continue;
        auto is_reserved = [=](const RetiredBlock &retired) { return retired.birth_era <= last_era && first_era <= retired.retirement_era; };
        size_t reserved_bytes = 0;
        for (const RetiredBlock &retired : retired_) reserved_bytes += is_reserved(retired) ? retired.byte_count : 0;
        if (reserved_bytes > max_reserved_bytes_) reservation->refused_era.store(first_era);
        kept_end = std::partition(kept_end, retired_.end(), is_reserved);
    }
    for (auto freed = kept_end; freed != retired_.end(); ++freed) {
        retired_bytes_ -= freed->byte_count;
        operator delete(freed->block);
    }
    retired_.erase(kept_end, retired_.end());
    kept_bytes_ = retired_bytes_;
}

}  // namespace ringkv
