// Serves the agent's commands that promisecheck uses from the C library, so that one workload drives both.
// Usage: host SOCKET_PATH ADDRESSES. Each connection has a thread, a reader, and at most one writer.
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "ringkv.h"

namespace {

using Command = std::vector<std::string>;
using Future = std::unique_ptr<ringkv_future, decltype(&ringkv_free_future)>;

ringkv_client *client;
ringkv_view *view;

// Failure carries an error reply.
struct Failure {
    std::string reply;
};

void require_ok(ringkv_status status) {
    const char *word = "ERR";
    switch (status) {
    case RINGKV_OK: return;
    case RINGKV_UNAVAILABLE: word = "UNAVAILABLE"; break;
    case RINGKV_NOT_OWNER: word = "NOTOWNER"; break;
    case RINGKV_FENCED: word = "FENCED"; break;
    case RINGKV_OVERLOADED: word = "OVERLOADED"; break;
    case RINGKV_OUTCOME_UNKNOWN: word = "UNKNOWN"; break;
    default: break;
    }
    std::string message = ringkv_get_last_error();
    throw Failure{std::string("-") + word + " " + message.substr(0, message.find_first_of("\r\n")) + "\r\n"};
}

// Calls an asynchronous function of the library, and returns its future once it has succeeded.
template <typename Function, typename... Arguments> Future run_call(Function function, Arguments... arguments) {
    ringkv_future *started;
    require_ok(function(arguments..., &started));
    Future future(started, ringkv_free_future);
    require_ok(ringkv_wait(started, -1));
    return future;
}

ringkv_bytes get_bytes(const std::string &text) { return {text.data(), text.size()}; }

std::vector<ringkv_bytes> get_keys(const Command &command, size_t end) {
    std::vector<ringkv_bytes> keys;
    for (size_t index = 1; index < end; index++) keys.push_back(get_bytes(command[index]));
    return keys;
}

// Returns the number that follows name, or 0.
int64_t get_option(const Command &command, const char *name) {
    for (size_t index = 2; index + 1 < command.size(); index++) {
        if (command[index] == name) return std::stoll(command[index + 1]);
    }
    return 0;
}

ringkv_write get_write(const Command &command) {
    if (command[0] == "DEL") return {RINGKV_DELETE, get_bytes(command[1]), {}, {}};
    if (command[0] == "RKV.ACK") return {RINGKV_ACK, get_bytes(command[2]), {}, {}};
    if (command[0] == "RKV.SEND") return {RINGKV_SEND, get_bytes(command[1]), get_bytes(command[3]), {}};
    ringkv_put_options options = {get_option(command, "PX"), command.back() == "EPHEMERAL"};
    if (command.size() == 2 || command[2] == "PX") return {RINGKV_RELEASE_KEEP_VALUE, get_bytes(command[1]), {}, options};
    return {command[0] == "SET" ? RINGKV_PUT : RINGKV_RELEASE, get_bytes(command[1]), get_bytes(command[2]), options};
}

std::string format_number(char type, int64_t number) { return type + std::to_string(number) + "\r\n"; }

std::string format_bytes(ringkv_bytes bytes) {
    return format_number('$', bytes.length).append(bytes.data, bytes.length) + "\r\n";
}

std::string format_items(const ringkv_item *items, size_t count, bool has_keys) {
    std::string reply = format_number('*', count);
    for (const ringkv_item *item = items; item < items + count; item++) {
        reply += has_keys ? "*5\r\n" + format_bytes(item->key) : "*4\r\n";
        reply += item->is_found ? format_bytes(item->value) : "$-1\r\n";
        reply += format_bytes(get_bytes(std::to_string(item->generation) + "." + std::to_string(item->counter)));
        reply += format_number(':', item->lag_nanoseconds / 1000 + 1) + format_bytes(item->owner);
    }
    return reply;
}

std::string format_result(const Future &future, bool has_keys) {
    size_t count;
    const ringkv_item *items = ringkv_get_result(future.get(), &count);
    return format_items(items, count, has_keys);
}

struct Connection {
    ringkv_reader *reader = nullptr;
    ringkv_writer *writer = nullptr;
    Future done{nullptr, ringkv_free_future};
    ringkv_writer_watch *watch = nullptr;
    std::optional<std::vector<Command>> transaction;

    std::string commit_transaction() {
        std::vector<Command> commands = std::move(*transaction);
        transaction.reset();
        std::vector<ringkv_write> writes;
        std::string reply = format_number('*', commands.size());
        for (const Command &command : commands) {
            writes.push_back(get_write(command));
            reply += "+OK\r\n";
        }
        run_call(ringkv_commit, writer, writes.data(), writes.size());
        return reply;
    }

    std::string poll_writers(const std::string &prefix) {
        if (watch == nullptr) require_ok(ringkv_open_writer_watch(client, get_bytes(prefix), &watch));
        Future future = run_call(ringkv_poll_writers, watch);
        size_t count;
        const ringkv_writer_event *events = ringkv_get_writer_events(future.get(), &count);
        std::string reply = format_number('*', count);
        for (const ringkv_writer_event *event = events; event < events + count; event++) {
            const char *state_names[] = {"alive", "closed", "lapsed", "adopted", "recovered"};
            reply += "*4\r\n" + format_bytes(event->name) + format_number(':', event->epoch) + format_number(':', event->is_alive != 0);
            reply += format_bytes(get_bytes(state_names[event->state]));
        }
        return reply;
    }

    // Replies as RKV.RECEIVE does, with a constant cursor, and with each message's token in place of its ID.
    std::string take_messages() {
        require_ok(ringkv_get_writer_error(writer));
        Future future = run_call(ringkv_take_messages, writer);
        size_t count;
        const ringkv_message *messages = ringkv_get_messages(future.get(), &count);
        std::string reply = "*2\r\n$1\r\n0\r\n" + format_number('*', count);
        for (const ringkv_message *message = messages; message < messages + count; message++) {
            reply += "*3\r\n" + format_bytes(message->address) + format_bytes(message->token) + format_bytes(message->body);
        }
        return reply;
    }

    // Polls for up to 1 ms, and returns the first read that shows a change. That one is the likeliest to be torn.
    std::string read_view(const std::vector<ringkv_bytes> &keys) {
        std::vector<ringkv_item> first(keys.size()), items(keys.size());
        auto has_same_version = [](const ringkv_item &a, const ringkv_item &b) { return a.generation == b.generation && a.counter == b.counter; };
        auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(1);
        require_ok(ringkv_get_many(reader, keys.data(), keys.size(), first.data()));
        do {
            require_ok(ringkv_get_many(reader, keys.data(), keys.size(), items.data()));
        } while (std::equal(first.begin(), first.end(), items.begin(), has_same_version) && std::chrono::steady_clock::now() < deadline);
        return format_items(items.data(), items.size(), false);
    }

    std::string run_command(const Command &command) {
        const std::string &name = command[0];
        bool is_forced = command.back() == "FORCE";
        std::vector<ringkv_bytes> keys = get_keys(command, command.size() - is_forced);
        if (name == "EXEC") return commit_transaction();
        if (transaction) {
            transaction->push_back(command);
            return "+QUEUED\r\n";
        }
        if (name == "RKV.ITEMS") return read_view(keys);
        if (name == "RKV.CHANGES") {
            const ringkv_item *items;
            size_t count;
            require_ok(ringkv_take_changes(reader, &items, &count));
            return format_items(items, count, true);
        }
        if (name == "RKV.MGET") return format_result(run_call(ringkv_fetch, client, keys.data(), keys.size()), false);
        if (name == "RKV.MACQUIRE") return format_result(run_call(ringkv_acquire_group, writer, keys.data(), keys.size(), is_forced), false);
        if (name == "RKV.ADOPT") return format_result(run_call(ringkv_adopt, writer, keys[0], std::stoull(command[2])), true);
        if (name == "RKV.OWNED") {
            ringkv_bytes prefix = {command[3].data(), command[3].size() - 1};
            return "*2\r\n$1\r\n0\r\n" + format_result(run_call(ringkv_load_own_keys, writer, prefix), true);
        }
        if (name == "RKV.RECEIVE") return take_messages();
        if (name == "RKV.WRITERS") return poll_writers(command[1]);
        if (name == "RKV.WRITER") return "*2\r\n$-1\r\n" + format_number(':', ringkv_get_epoch(writer));
        if (name == "MULTI") {
            transaction.emplace();
        } else if (name == "SET") {
            run_call(ringkv_put_with_options, writer, keys[0], keys[1], get_write(command).options);
        } else if (name == "DEL") {
            run_call(ringkv_delete, writer, keys[0]);
        } else if (name == "RKV.RELEASE") {
            ringkv_write write = get_write(command);
            run_call(ringkv_release_with_options, writer, write.key, write.kind == RINGKV_RELEASE ? &write.value : nullptr, write.options);
        } else if (name == "HOST.DONE") {
            if (ringkv_wait(done.get(), 0) != RINGKV_PENDING) require_ok(ringkv_get_writer_error(writer));
        } else if (name == "RKV.WATCH") {
            run_call(ringkv_watch_prefix, view, keys[0]);
        } else if (name == "RKV.SUBSCRIBE") {
            run_call(ringkv_subscribe, writer, keys[0]);
        } else if (name == "RKV.OPEN") {
            if (writer != nullptr) ringkv_close_writer(std::exchange(writer, nullptr));
            ringkv_writer_options options = {static_cast<uint64_t>(get_option(command, "IFEPOCH")), get_option(command, "LEASE")};
            require_ok(ringkv_open_writer(client, command[1].c_str(), &options, &writer));
            ringkv_future *future;
            require_ok(ringkv_get_done_future(writer, &future));
            done.reset(future);
        } else {
            return "-ERR unknown command\r\n";
        }
        return "+OK\r\n";
    }
};

// Returns no arguments at the end of input.
Command read_command(FILE *input) {
    char line[32];
    if (fgets(line, sizeof line, input) == nullptr) return {};
    Command command(std::atoi(line + 1));
    for (std::string &argument : command) {
        if (fgets(line, sizeof line, input) == nullptr) return {};
        argument.resize(std::atoi(line + 1) + 2);
        if (fread(argument.data(), argument.size(), 1, input) != 1) return {};
        argument.resize(argument.size() - 2);
    }
    return command;
}

void serve_connection(int descriptor) {
    FILE *input = fdopen(descriptor, "r");
    Connection connection;
    require_ok(ringkv_open_reader(view, &connection.reader));
    for (Command command; !(command = read_command(input)).empty();) {
        std::string reply;
        try {
            reply = connection.run_command(command);
        } catch (const Failure &failure) {
            reply = failure.reply;
        }
        ringkv_end_tick(connection.reader);
        for (ssize_t count; !reply.empty() && (count = send(descriptor, reply.data(), reply.size(), MSG_NOSIGNAL)) > 0;) reply.erase(0, count);
    }
    if (connection.writer != nullptr) ringkv_close_writer(connection.writer);
    ringkv_close_reader(connection.reader);
    fclose(input);
}

}  // namespace

int main(int, char **arguments) {
    ringkv_config config = {arguments[2], std::getenv("RINGKV_CREDENTIALS"), 0, 3000, 0};
    while (ringkv_connect(&config, &client) != RINGKV_OK) usleep(50000);
    require_ok(ringkv_open_view(client, 0, &view));
    sockaddr_un address = {AF_UNIX, {}};
    std::snprintf(address.sun_path, sizeof address.sun_path, "%s", arguments[1]);
    unlink(address.sun_path);  // A killed host leaves its socket.
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    if (bind(listener, reinterpret_cast<sockaddr *>(&address), sizeof address) != 0 || listen(listener, 16) != 0) {
        std::perror(arguments[1]);
        return 2;
    }
    for (;;) {
        if (int descriptor = accept(listener, nullptr, nullptr); descriptor >= 0) std::thread(serve_connection, descriptor).detach();
    }
}
