// Checks that the library leaves its host's signals, limits and child processes alone. It loads the library in the
// first argument with dlopen, in order to compare the process before and after. The second has the cluster's addresses.
// With a third, the kernel refuses seccomp filters, and that argument is the expected error of ringkv_connect, or empty.
#include <dirent.h>
#include <dlfcn.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <ringkv.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#define CHECK(condition) ((condition) ? (void)0 : (std::cerr << "host.cc:" << __LINE__ << ": failed: " #condition "\n", _exit(1)))
#define CALL(function, ...) reinterpret_cast<decltype(&function)>(dlsym(library, #function))(__VA_ARGS__)

namespace {

constexpr size_t kKeyCount = 200, kForkCount = 400;
void *library;

std::string read_status_field(const std::string &thread_id, const std::string &name) {
    std::ifstream status("/proc/self/task/" + thread_id + "/status");
    std::string line;
    while (std::getline(status, line) && line.rfind(name + ":", 0) != 0) {
    }
    return line.empty() ? "" : line.substr(name.size() + 1);
}

std::string describe_process() {
    std::string description;
    for (const char *name : {"SigBlk", "NoNewPrivs", "Seccomp", "Seccomp_filters"}) description += read_status_field(std::to_string(getpid()), name);
    for (int number = 1; number < NSIG; number++) {
        struct sigaction action {};
        sigaction(number, nullptr, &action);
        description += " " + std::to_string(reinterpret_cast<uintptr_t>(action.sa_handler)) + "/" + std::to_string(action.sa_flags);
    }
    rlimit limit;
    CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
    return description + " " + std::to_string(limit.rlim_cur);
}

// Makes prctl fail in every thread, and so the installation of a further filter. It fails if a thread has a filter that this one lacks.
void refuse_seccomp() {
    sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_prctl, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    const sock_fprog program{std::size(instructions), instructions};
    CHECK(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program) == 0);
}

// Every thread but the calling one is the library's. Each must block every signal that is not a fault.
void check_thread_masks() {
    size_t thread_count = 0;
    DIR *directory = opendir("/proc/self/task");
    while (const dirent *entry = readdir(directory)) {
        if (entry->d_name[0] == '.' || atoi(entry->d_name) == getpid()) continue;
        const uint64_t mask = std::stoull(read_status_field(entry->d_name, "SigBlk"), nullptr, 16);
        for (int number : {SIGCHLD, SIGPROF, SIGURG, SIGSTKFLT, SIGPIPE, SIGTERM, SIGRTMIN, SIGRTMAX}) CHECK(mask >> (number - 1) & 1);
        thread_count++;
    }
    closedir(directory);
    CHECK(thread_count >= 3);
}

// A child must finish its reads, and see whole commits, whatever the library's threads were doing at the fork.
void check_forks(ringkv_writer *writer, ringkv_view *view) {
    std::vector<std::string> names;
    std::vector<ringkv_bytes> keys;
    for (size_t index = 0; index < kKeyCount; index++) names.push_back("host/{tag}" + std::to_string(index));
    for (const std::string &name : names) keys.push_back({name.data(), name.size()});
    std::atomic<bool> is_stopped{false};
    std::thread committer([&] {
        for (size_t count = 0; !is_stopped; count++) {
            const std::string value = std::to_string(count);
            std::vector<ringkv_write> writes;
            for (const ringkv_bytes &key : keys) writes.push_back({RINGKV_PUT, key, {value.data(), value.size()}, {}});
            ringkv_future *future;
            CHECK(CALL(ringkv_commit, writer, writes.data(), writes.size(), &future) == RINGKV_OK && CALL(ringkv_wait, future, -1) == RINGKV_OK);
            CALL(ringkv_free_future, future);
        }
    });
    ringkv_reader *reader;
    CHECK(CALL(ringkv_open_reader, view, &reader) == RINGKV_OK);
    for (size_t count = 0; count < kForkCount; count++) {
        const ringkv_item *changes;
        size_t change_count;
        // The first fork waits for the first commit.
        do {
            CALL(ringkv_end_tick, reader);
            CHECK(CALL(ringkv_take_changes, reader, &changes, &change_count) == RINGKV_OK);
        } while (count == 0 && change_count == 0);
        const pid_t child = fork();
        if (child == 0) {
            alarm(60);
            ringkv_item items[kKeyCount];
            ringkv_reader *child_reader;
            CHECK(CALL(ringkv_open_reader, view, &child_reader) == RINGKV_OK && CALL(ringkv_get_many, child_reader, keys.data(), kKeyCount, items) == RINGKV_OK);
            for (const ringkv_item &item : items) CHECK(std::string(item.value.data, item.value.length) == std::string(items[0].value.data, items[0].value.length));
            CHECK(CALL(ringkv_take_changes, reader, &changes, &change_count) == RINGKV_OK && change_count % kKeyCount == 0);
            _exit(0);
        }
        int status;
        CHECK(waitpid(child, &status, 0) == child && status == 0);
    }
    is_stopped = true;
    committer.join();
}

}  // namespace

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 3 || argument_count == 4);
    const bool is_seccomp_refused = argument_count == 4;
    if (is_seccomp_refused) {
        CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
        refuse_seccomp();
    }
    rlimit limit;
    CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
    limit.rlim_cur = 256;
    CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    for (int number : {SIGCHLD, SIGURG, SIGUSR1, SIGBUS}) signal(number, [](int) {});
    const std::string initial_description = describe_process();

    CHECK((library = dlopen(arguments[1], RTLD_NOW)) != nullptr);
    const ringkv_config config{arguments[2], nullptr, 0, 60000, 0};
    ringkv_client *client;
    ringkv_writer *writer;
    ringkv_view *view;
    ringkv_future *future;
    if (is_seccomp_refused && *arguments[3] != 0) {
        CHECK(CALL(ringkv_connect, &config, &client) == RINGKV_INVALID && std::string(CALL(ringkv_get_last_error)).find(arguments[3]) != std::string::npos);
        CHECK(describe_process() == initial_description);
        return 0;
    }
    CHECK(CALL(ringkv_connect, &config, &client) == RINGKV_OK && CALL(ringkv_open_writer, client, "host", nullptr, &writer) == RINGKV_OK);
    CHECK(CALL(ringkv_open_view, client, 0, &view) == RINGKV_OK && CALL(ringkv_watch_prefix, view, {"host/", 5}, &future) == RINGKV_OK);
    CHECK(CALL(ringkv_wait, future, -1) == RINGKV_OK);
    CHECK(describe_process() == initial_description);
    check_thread_masks();
    // glibc signals every thread for this call, and waits for each.
    CHECK(setgid(getgid()) == 0);
    if (is_seccomp_refused) refuse_seccomp();
    check_forks(writer, view);
}
