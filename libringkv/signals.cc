// Keeps the Go runtime, which starts in a constructor of this library, out of the host's signal
// handling. Without this, .NET and Mono crash or hang, and sigwait misses signals. See journal/c-library.md.
#include <signal.h>

namespace {

sigset_t host_mask;
struct sigaction host_actions[NSIG];

// Runs before Go's constructor, which has no priority. Go's threads inherit this mask, so signals
// for the process go to the host's threads.
__attribute__((constructor(101))) void save_host_signals() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &host_mask);
    for (int number = 1; number < NSIG; number++) sigaction(number, nullptr, &host_actions[number]);
}

// Runs after Go's constructor, which is linked first. That one has replaced the host's fault
// handlers, and moved the others to the alternate signal stack, which is too small for .NET's.
__attribute__((constructor)) void restore_host_signals() {
    for (int number = 1; number < NSIG; number++) {
        // Go's threads unblock these three, so their handlers must stay as Go has set them.
        bool can_reach_go_thread = number == SIGURG || number == SIGCHLD || number == SIGPROF;
        if (!can_reach_go_thread && host_actions[number].sa_handler != SIG_DFL) sigaction(number, &host_actions[number], nullptr);
    }
    pthread_sigmask(SIG_SETMASK, &host_mask, nullptr);
}

}  // namespace
