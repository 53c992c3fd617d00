//go:build linux

// Keeps the Go runtime from installing signal handlers in the host process, and from taking its signals. The linker's
// --wrap, which main.go sets, sends Go's calls of libc here. The host's calls are unaffected. See journal/decisions/c-library.md.
#include <pthread.h>
#include <signal.h>

#include <initializer_list>

extern "C" decltype(sigaction) __real_sigaction;
extern "C" decltype(pthread_create) __real_pthread_create;

// The runtime that scripts/build-library.sh patches keeps its mask and the host's limits. For any other, see seccomp.cc.
extern "C" __attribute__((weak)) void confine_runtime() {}

namespace {

struct ThreadStart {
    void *(*routine)(void *);
    void *argument;
};

void *run_first_thread(void *argument) {
    const ThreadStart &start = *static_cast<ThreadStart *>(argument);
    confine_runtime();
    return start.routine(start.argument);
}

}  // namespace

// Reports the action of a signal, and never changes it. Without SIGURG, goroutines are preempted at function calls only.
extern "C" int __wrap_sigaction(int number, const struct sigaction *, struct sigaction *previous_action) {
    return __real_sigaction(number, nullptr, previous_action);
}

// The first call comes from Go's constructor, on the thread that loads the library. Every later one comes from a
// thread of Go, so the new thread inherits the mask.
extern "C" int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*routine)(void *), void *argument) {
    static ThreadStart first_start;
    if (first_start.routine != nullptr) return __real_pthread_create(thread, attributes, routine, argument);
    first_start = {routine, argument};
    sigset_t mask, host_mask;
    sigfillset(&mask);
    // A fault of the library reaches the host's crash handler, as a fault of any other library does.
    for (int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) sigdelset(&mask, number);
    pthread_sigmask(SIG_SETMASK, &mask, &host_mask);
    const int error = __real_pthread_create(thread, attributes, run_first_thread, &first_start);
    pthread_sigmask(SIG_SETMASK, &host_mask, nullptr);
    if (error != 0) first_start = {};
    return error;
}
