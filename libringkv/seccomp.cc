//go:build linux && !ringkv_patched_runtime

// Confines an unpatched Go runtime, which is what a plain "go build" links. It raises RLIMIT_NOFILE, and each of
// its threads unblocks SIGCHLD, SIGPROF, SIGURG and SIGRTMIN, with system calls that do not pass through libc.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <iterator>
#include <string_view>

#include "bridge.h"

namespace {

// Makes rt_sigprocmask, and a prlimit64 that reads no limit, succeed with no effect. The filter applies
// to the calling thread and to those that it creates, and to no thread of the host. But the host's own
// SECCOMP_FILTER_FLAG_TSYNC then fails, since that needs every thread to have an ancestor of its filter.
bool filter_system_calls() {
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
    return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

}  // namespace

// Replaces the definition in isolation.cc. Without the filter it does not return, so that Go never starts.
extern "C" void confine_runtime() {
    if (filter_system_calls()) return;
    constexpr std::string_view message = "this build of libringkv needs seccomp, which the kernel refused: build it with scripts/build-library.sh";
    for (;;) {
        // No handle exists, so every request is a connect, which has a future.
        bridge_complete(bridge_take_request()->future, RINGKV_INVALID, message.data(), message.size());
    }
}
