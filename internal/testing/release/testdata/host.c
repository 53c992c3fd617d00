/* Checks that ringkv.dll leaves the state of its process alone, against the cluster in the first argument. */
#include <ringkv.h>
#include <stdio.h>
#include <windows.h>
#include <winternl.h>

#define CHECK(condition) ((condition) ? (void)0 : (fprintf(stderr, "%s:%d: failed: %s\n", __FILE__, __LINE__, #condition), ExitProcess(1)))
#define FIND_FUNCTION(library, name) ((__typeof__(&name))(void (*)(void))GetProcAddress(library, #name))

static LONG WINAPI report_crash(EXCEPTION_POINTERS *exception) {
    CHECK(exception->ExceptionRecord->ExceptionCode == EXCEPTION_ACCESS_VIOLATION);
    CHECK(puts("the host's filter got the fault") >= 0 && fflush(stdout) == 0);
    ExitProcess(0);
}

/* Returns the byte of the process environment block that has the flag for long paths. */
static BYTE get_process_flags(void) { return NtCurrentTeb()->ProcessEnvironmentBlock->Reserved2[0]; }

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    SetErrorMode(0);
    SetUnhandledExceptionFilter(report_crash);
    const BYTE process_flags = get_process_flags();

    /* The runtime starts on a thread of its own, which a connection waits for. */
    HMODULE library = LoadLibraryA("ringkv.dll");
    CHECK(library != NULL);
    ringkv_config config = {arguments[1], NULL, 0, 60000, 0};
    ringkv_client *client;
    CHECK(FIND_FUNCTION(library, ringkv_connect)(&config, &client) == RINGKV_OK);
    CHECK(GetErrorMode() == 0);
    CHECK(get_process_flags() == process_flags);
    CHECK(SetUnhandledExceptionFilter(report_crash) == report_crash);

    CHECK(FreeLibrary(library) && GetModuleHandleA("ringkv.dll") == library);
    ringkv_writer *writer;
    CHECK(FIND_FUNCTION(library, ringkv_open_writer)(client, "host", NULL, &writer) == RINGKV_OK);

    volatile int *volatile unmapped = NULL;
    *unmapped = 1;
    return 1;
}
