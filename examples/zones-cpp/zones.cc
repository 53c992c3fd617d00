// Three zone servers own players and read shared state from memory on a 20 Hz tick. A player
// changes zone, and a zone restarts. Kill a storage node meanwhile. See docs/c-library.md.
#include <ringkv.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int kPlayersPerZone = 20, kPriceCount = 50;
constexpr std::chrono::milliseconds kTickInterval{50};
constexpr std::string_view kGuildKey = "guild/iron-wolves", kPricePrefix = "market/price/";

ringkv_bytes to_bytes(std::string_view text) { return {text.data(), text.size()}; }
std::string to_string(ringkv_bytes bytes) { return std::string(std::string_view(bytes.data, bytes.length)); }

void check_status(ringkv_status status) {
    if (status != RINGKV_OK) throw std::runtime_error(ringkv_get_last_error());
}

// Owns a ringkv_future. Pass get_address() to the call that starts the operation.
class Future {
public:
    Future() = default;
    Future(const Future &) = delete;
    ~Future() { ringkv_free_future(future_); }

    ringkv_future **get_address() { return &future_; }
    ringkv_status wait_for_status() { return ringkv_wait(future_, -1); }
    std::vector<ringkv_item> wait_for_items() {
        check_status(wait_for_status());
        size_t count;
        const ringkv_item *items = ringkv_get_result(future_, &count);
        return {items, items + count};
    }

private:
    ringkv_future *future_ = nullptr;
};

// A client and its writer. In production each is a process.
struct Process {
    Process(const char *addresses, const std::string &writer_name) : name(writer_name) {
        ringkv_config config{};
        config.addresses = addresses;
        check_status(ringkv_connect(&config, &client));
        check_status(ringkv_open_writer(client, name.c_str(), nullptr, &writer));
    }
    Process(const Process &) = delete;
    ~Process() {
        ringkv_close_writer(writer);
        ringkv_close(client);
    }

    void put_number(std::string_view key, long number) { check_status(ringkv_put(writer, to_bytes(key), to_bytes(std::to_string(number)), nullptr)); }
    void flush_writes() {
        Future flush;
        check_status(ringkv_flush(writer, flush.get_address()));
        flush.wait_for_items();
    }

    std::string name;
    ringkv_client *client = nullptr;
    ringkv_writer *writer = nullptr;
};

struct Zone : Process {
    // Loads the shared state, and the players that the zone's name owns from an earlier run.
    Zone(const char *addresses, const std::string &writer_name) : Process(addresses, writer_name) {
        check_status(ringkv_open_view(client, 0, &view));
        check_status(ringkv_open_reader(view, &reader));
        Future guild, prices, players;
        const ringkv_bytes guild_key = to_bytes(kGuildKey);
        check_status(ringkv_watch(view, &guild_key, 1, guild.get_address()));
        check_status(ringkv_watch_prefix(view, to_bytes(kPricePrefix), prices.get_address()));
        check_status(ringkv_load_own_keys(writer, to_bytes("example/player/"), players.get_address()));
        guild.wait_for_items();
        prices.wait_for_items();
        for (const ringkv_item &player : players.wait_for_items()) add_player(player);
    }
    ~Zone() {
        ringkv_close_reader(reader);
        ringkv_close_view(view);
    }

    void add_player(const ringkv_item &player) { step_counts[to_string(player.key)] = player.is_found ? std::stol(to_string(player.value)) : 0; }

    void acquire_player(const std::string &key) {
        Future acquisition;
        check_status(ringkv_acquire(writer, to_bytes(key), 0, acquisition.get_address()));
        add_player(acquisition.wait_for_items().at(0));
    }

    long release_player(const std::string &key) {
        const long step_count = step_counts.extract(key).mapped();
        const std::string text = std::to_string(step_count);
        const ringkv_bytes value = to_bytes(text);
        Future release;
        check_status(ringkv_release(writer, to_bytes(key), &value, release.get_address()));
        release.wait_for_items();
        return step_count;
    }

    // Never waits for the network: reads come from memory, and writes are queued.
    void run_tick() {
        const ringkv_item *changes;
        size_t count;
        check_status(ringkv_take_changes(reader, &changes, &count));
        change_count += count;
        ringkv_item guild;
        check_status(ringkv_get(reader, to_bytes(kGuildKey), &guild));
        treasury = to_string(guild.value);
        highest_lag_nanoseconds = std::max(highest_lag_nanoseconds, ringkv_get_lag(view));
        ringkv_end_tick(reader);
        for (auto &[key, step_count] : step_counts) put_number(key, ++step_count);
    }

    void print_report() {
        std::cout << "  " << name << ": " << step_counts.size() << " players, " << change_count << " market and guild changes, guild treasury "
                  << treasury << ", highest lag " << highest_lag_nanoseconds / 1'000'000 << " ms" << std::endl;
        change_count = highest_lag_nanoseconds = 0;
    }

    ringkv_view *view = nullptr;
    ringkv_reader *reader = nullptr;
    std::map<std::string, long> step_counts;
    // The fields below cover the ticks since the last report.
    size_t change_count = 0;
    std::string treasury;
    int64_t highest_lag_nanoseconds = 0;
};

// The key has one owner at any time, and the new owner loads exactly what the old one released.
void move_player(Zone &from, Zone &to) {
    const std::string key = from.step_counts.begin()->first;
    const long released_count = from.release_player(key);
    to.acquire_player(key);
    std::cout << "  " << key << ": released at step " << released_count << ", acquired at step " << to.step_counts.at(key) << std::endl;
    Future late_write, flush;
    check_status(ringkv_put(from.writer, to_bytes(key), to_bytes("0"), late_write.get_address()));
    if (late_write.wait_for_status() != RINGKV_NOT_OWNER) throw std::runtime_error("a write by the previous owner did not fail with RINGKV_NOT_OWNER");
    std::cout << "  a late write by " << from.name << " fails: " << ringkv_get_last_error() << std::endl;
    // The next flush reports that failure too.
    check_status(ringkv_flush(from.writer, flush.get_address()));
    flush.wait_for_status();
}

void run_demonstration(const char *addresses, int ticks_per_phase) {
    Process world(addresses, "world");
    std::vector<std::unique_ptr<Zone>> zones;
    for (const std::string name : {"zone-1", "zone-2", "zone-3"}) {
        Zone &zone = *zones.emplace_back(std::make_unique<Zone>(addresses, name));
        const bool is_first_run = zone.step_counts.empty();
        for (int index = 0; is_first_run && index < kPlayersPerZone; index++) zone.acquire_player("example/player/" + name + "-" + std::to_string(index));
    }
    long treasury = 5000;
    auto run_phase = [&] {
        auto tick_time = std::chrono::steady_clock::now();
        for (int tick = 0; tick < ticks_per_phase; tick++) {
            for (int index = 0; index < kPriceCount; index++) world.put_number(std::string(kPricePrefix) + std::to_string(index), 90 + (tick + index) % 20);
            world.put_number(kGuildKey, ++treasury);
            std::this_thread::sleep_until(tick_time += kTickInterval);
            for (auto &zone : zones) zone->run_tick();
        }
        world.flush_writes();
        for (auto &zone : zones) {
            zone->flush_writes();
            zone->print_report();
        }
    };

    std::cout << "every zone ticks at 20 Hz" << std::endl;
    run_phase();
    std::cout << "\na player moves from zone-1 to zone-2" << std::endl;
    move_player(*zones[0], *zones[1]);
    run_phase();
    std::cout << "\nkill a storage node now, if you like" << std::endl;
    run_phase();
    std::cout << "\nzone-3 restarts" << std::endl;
    auto restarted = std::make_unique<Zone>(addresses, "zone-3");
    if (restarted->step_counts != zones[2]->step_counts) throw std::runtime_error("the restarted zone loaded other players than it had saved");
    zones[2] = std::move(restarted);
    run_phase();
    std::cout << "\nevery write was saved" << std::endl;
}

}  // namespace

int main(int argument_count, char **arguments) try {
    if (argument_count < 2 || argument_count > 3) throw std::runtime_error("usage: zones HOST:PORT[,...] [TICKS_PER_PHASE]");
    run_demonstration(arguments[1], argument_count == 3 ? std::stoi(arguments[2]) : 60);
} catch (const std::exception &error) {
    std::cerr << "zones: " << error.what() << std::endl;
    return 1;
}
