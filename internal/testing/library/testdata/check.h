/* Assertions and setup that the test programs share. It compiles as C and as C++. */
#include <ringkv.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(condition) \
    ((condition) ? (void)0 : (fprintf(stderr, "%s:%d: failed: %s; last error: %s\n", __FILE__, __LINE__, #condition, ringkv_get_last_error()), _exit(1)))

static inline ringkv_bytes to_bytes(const char *text) {
    ringkv_bytes bytes = {text, strlen(text)};
    return bytes;
}

static inline int is_equal(ringkv_bytes bytes, const char *text) { return bytes.length == strlen(text) && memcmp(bytes.data, text, bytes.length) == 0; }

/* Waits for the operation that returned status and set *future, and frees its future. */
static inline ringkv_status finish_operation(ringkv_status status, ringkv_future **future) {
    if (status == RINGKV_OK) status = ringkv_wait(*future, -1);
    ringkv_free_future(*future);
    return status;
}

static inline ringkv_client *connect_client(const char *addresses) {
    ringkv_config config = {addresses, NULL, 0, 60000, 0};
    ringkv_client *client;
    CHECK(ringkv_connect(&config, &client) == RINGKV_OK);
    return client;
}
