// What the native half does differently on Windows.
#include <windows.h>

#include "bridge.h"

// The performance counter counts sleep, and no time service adjusts it. The factor of 1025/1024 covers its oscillator's error.
int64_t bridge_read_clock(void) {
    constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
    LARGE_INTEGER count, frequency;
    QueryPerformanceCounter(&count);
    QueryPerformanceFrequency(&frequency);
    const int64_t seconds = count.QuadPart / frequency.QuadPart, remainder = count.QuadPart % frequency.QuadPart;
    const int64_t nanoseconds = seconds * kNanosecondsPerSecond + remainder * kNanosecondsPerSecond / frequency.QuadPart;
    return nanoseconds + nanoseconds / 1024;
}

// Go's threads cannot be stopped, so FreeLibrary must not unmap their code.
[[gnu::constructor]] static void pin_library() {
    HMODULE module;
    GetModuleHandleExW(GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS | GET_MODULE_HANDLE_EX_FLAG_PIN, reinterpret_cast<LPCWSTR>(&pin_library), &module);
}
