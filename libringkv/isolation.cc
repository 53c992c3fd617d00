// Keeps the Go runtime from changing the host process. At its start, Go installs signal handlers and raises
// RLIMIT_NOFILE, and each of its threads unblocks SIGCHLD, SIGPROF, SIGURG and SIGRTMIN. The linker's --wrap,
// which main.go sets, sends Go's calls of libc here. The host's calls are unaffected. See journal/c-library.md.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <initializer_list>
#include <iterator>

extern "C" decltype(sigaction) __real_sigaction;
extern "C" decltype(pthread_create) __real_pthread_create;

namespace {

struct ThreadStart {
    void *(*routine)(void *);
    void *argument;
};

// Makes rt_sigprocmask, and a prlimit64 that reads no limit, succeed with no effect. Go makes both system calls
// without libc. The filter applies to the calling thread and to those that it creates, and to no thread of the host.
// If the kernel refuses it, the library works as docs/c-library.md describes for that case.
void filter_system_calls() {
    constexpr uint32_t old_limit_offset = offsetof(seccomp_data, args[3]);
    sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_rt_sigprocmask, 5, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_prlimit64, 0, 5),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, old_limit_offset),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, old_limit_offset + sizeof(uint32_t)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    const sock_fprog program{std::size(instructions), instructions};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
}

void *run_first_thread(void *argument) {
    const ThreadStart &start = *static_cast<ThreadStart *>(argument);
    filter_system_calls();
    return start.routine(start.argument);
}

}  // namespace

// Reports the action of a signal, and never changes it. Without SIGURG, goroutines are preempted at function calls only.
extern "C" int __wrap_sigaction(int number, const struct sigaction *, struct sigaction *previous_action) {
    return __real_sigaction(number, nullptr, previous_action);
}

// The first call comes from Go's constructor, on the thread that loads the library. Every later one comes from a
// thread of Go, so the new thread inherits the mask and the filter.
extern "C" int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*routine)(void *), void *argument) {
    static ThreadStart first_start;
    if (first_start.routine != nullptr) return __real_pthread_create(thread, attributes, routine, argument);
    first_start = {routine, argument};
    sigset_t mask, host_mask;
    sigfillset(&mask);
    // A fault of the library reaches the host's crash handler, as that of any other library does.
    for (int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) sigdelset(&mask, number);
    pthread_sigmask(SIG_SETMASK, &mask, &host_mask);
    const int error = __real_pthread_create(thread, attributes, run_first_thread, &first_start);
    pthread_sigmask(SIG_SETMASK, &host_mask, nullptr);
    if (error != 0) first_start = {};
    return error;
}
