/* The functions that the Go half of the library calls. The native half never calls Go: it queues
 * requests, so no thread of the host program runs Go code. See journal/decisions/c-library.md. */
#ifndef RINGKV_BRIDGE_H
#define RINGKV_BRIDGE_H

#include "ringkv.h"

#ifdef __cplusplus
extern "C" {
#endif

enum {
    BRIDGE_MAX_KEY_BYTES = 1 << 10,
    BRIDGE_MAX_VALUE_BYTES = 4 << 20,
    /* A table keeps one watermark for each of this many equal parts of the ring. */
    BRIDGE_BUCKET_COUNT = 256
};

typedef enum bridge_operation {
    BRIDGE_CONNECT,     /* arguments: addresses, credentials file, relays, rack; numbers: cluster ID, timeout, disable_compression */
    BRIDGE_CLOSE,
    BRIDGE_POLL,        /* numbers: the delay of the next poll */
    BRIDGE_FETCH,       /* arguments: keys */
    BRIDGE_FETCH_TTL,   /* arguments: key */
    BRIDGE_SCAN,        /* arguments: prefix, after; numbers: limit, is_reverse, omits_values */
    BRIDGE_CREATE,      /* arguments: key, value; numbers: TTL */
    BRIDGE_COMPARE_AND_SWAP, /* arguments: key, and unless it deletes the value; numbers: TTL, generation, counter */
    BRIDGE_SEND,        /* arguments: address, body, ID; numbers: the fields of ringkv_send_options */
    BRIDGE_CALL,        /* as BRIDGE_SEND */
    BRIDGE_OPEN_VIEW,   /* numbers: max_bytes */
    BRIDGE_CLOSE_VIEW,
    BRIDGE_WATCH,       /* arguments: keys, or one prefix; numbers: whether it is a prefix */
    BRIDGE_UNWATCH,     /* as BRIDGE_WATCH */
    BRIDGE_SET_TICK,    /* numbers: delay, interval */
    BRIDGE_OPEN_WRITER, /* arguments: name; numbers: if_epoch, lease */
    BRIDGE_CLOSE_WRITER,
    BRIDGE_PUT,         /* arguments: key, value; numbers: TTL, is_ephemeral, ringkv_condition */
    BRIDGE_DELETE,      /* arguments: key; numbers: as BRIDGE_PUT */
    BRIDGE_RELEASE,     /* arguments: key, and optionally the value; numbers: as BRIDGE_PUT */
    BRIDGE_ACQUIRE,     /* arguments: keys; numbers: is_forced */
    BRIDGE_COMMIT,      /* arguments: for each write its key, its value and its bridge_write */
    BRIDGE_REFUSE_COMMIT, /* arguments: the keys of a commit with an acknowledgement or a send that was not queued */
    BRIDGE_SUBSCRIBE,   /* arguments: address */
    BRIDGE_UNSUBSCRIBE, /* arguments: address */
    BRIDGE_TAKE_MESSAGES,
    BRIDGE_LOAD_OWN,    /* arguments: prefix */
    BRIDGE_FLUSH,
    BRIDGE_ADOPT,       /* arguments: name; numbers: epoch */
    BRIDGE_CLOSE_SCAN_RESULT, /* numbers: whether the program has read the result of BRIDGE_LOAD_OWN or BRIDGE_ADOPT */
    BRIDGE_OPEN_WRITER_WATCH, /* arguments: prefix */
    BRIDGE_CLOSE_WRITER_WATCH,
    BRIDGE_POLL_WRITERS
} bridge_operation;

/* The rest of a ringkv_write. In an argument it may be unaligned. */
typedef struct bridge_write {
    int64_t kind, ttl_milliseconds, is_ephemeral;
} bridge_write;

typedef struct bridge_request {
    bridge_operation operation;
    /* The cgo.Handle of the client, view, writer, watch or scan result. */
    uintptr_t target;
    int64_t numbers[3];
    const ringkv_bytes *arguments;
    size_t argument_count;
    /* NULL, or a future that bridge_complete must get exactly once. */
    ringkv_future *future;
} bridge_request;

/* Reports whether operation ends its target. */
int bridge_is_close(bridge_operation operation);

/* Blocks for the next request, which is valid until the next call. One goroutine calls it. */
const bridge_request *bridge_take_request(void);

/* Copies an item into the result of an incomplete future. The pointers of header are ignored. */
void bridge_add_result(ringkv_future *future, ringkv_item header, const char *key, const char *value, const char *owner);
void bridge_add_writer_event(ringkv_future *future, const char *name, size_t length, uint64_t epoch, int is_alive, int state);
/* fields holds the address, the ID, the token and the body. */
void bridge_add_message(ringkv_future *future, const char *fields, size_t address_length, size_t id_length, size_t token_length, size_t body_length);
void bridge_set_ttl(ringkv_future *future, int64_t nanoseconds);
/* Sets the outcome of an open: the handle, and the writer's epoch or the view's table. */
typedef struct bridge_table bridge_table;
void bridge_set_opened(ringkv_future *future, uintptr_t handle, uint64_t epoch, bridge_table *table);
/* Adds the future of ringkv_get_done_future to the outcome of an open. bridge_complete must get it exactly once. */
ringkv_future *bridge_add_done_future(ringkv_future *future);
/* Sets the result of ringkv_is_writer_recovered in that future, which must be incomplete. */
void bridge_set_recovered(ringkv_future *future);
/* Makes the first read of the items, or the end of the future, send BRIDGE_CLOSE_SCAN_RESULT to handle. */
void bridge_set_scan_result(ringkv_future *future, uintptr_t handle);
/* Adds a reference, for ringkv_free_future. */
void bridge_retain_future(ringkv_future *future);
/* Report whether future has more than one reference, and whether ringkv_wait has returned its outcome. */
int bridge_is_shared(ringkv_future *future);
int bridge_is_observed(ringkv_future *future);
void bridge_complete(ringkv_future *future, ringkv_status status, const char *message, size_t message_length);

/* A table is the native copy of a view. One goroutine at a time may call the functions below on it. */
bridge_table *bridge_create_table(int64_t max_bytes);
/* Makes every key unwatched. The memory is freed with the table's last reader. */
void bridge_close_table(bridge_table *table);
/* Returns the clock of the watermarks, which never runs slower than true time. */
int64_t bridge_read_clock(void);
/* watermarks has BRIDGE_BUCKET_COUNT times, or INT64_MAX for a bucket with no readable key. Lower
 * them before setting the items that they cover, and set them afterwards. */
void bridge_lower_watermarks(bridge_table *table, const int64_t *watermarks);
void bridge_set_watermarks(bridge_table *table, const int64_t *watermarks);
/* While has_evicted_watches, the lag of the view is INT64_MAX. */
void bridge_set_eviction(bridge_table *table, int has_evicted_watches);
/* Returns the table's copy of value, which is valid until the next change of key or bridge_close_table. */
const char *bridge_set_item(bridge_table *table, uint32_t bucket, ringkv_item header, const char *key, const char *value, const char *owner);
void bridge_remove_key(bridge_table *table, const char *key, size_t length);
/* ringkv_get_many and ringkv_take_changes see the changes between these two calls all at once. Their keys must be in bucket. */
void bridge_begin_group(bridge_table *table, uint32_t bucket);
void bridge_end_group(bridge_table *table);
/* Sets whether a key under prefix that the table lacks is known to be absent. */
void bridge_set_prefix(bridge_table *table, const char *prefix, size_t length, int is_loaded);

#ifdef __cplusplus
}
#endif
#endif
