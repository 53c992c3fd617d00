/* The ringkv client for C, C++ and C#. docs/c-library.md is its manual.
 *
 * Every function is thread-safe, except that one thread at a time may use a ringkv_reader.
 * Functions copy their arguments. A handle is invalid once its close or free function is called.
 */
#ifndef RINGKV_H
#define RINGKV_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#ifndef _WIN32
#pragma GCC visibility push(default)
#endif

/* After any failure but RINGKV_OUTCOME_UNKNOWN, a write was not applied and never will be. */
typedef enum ringkv_status {
    RINGKV_OK = 0,
    RINGKV_PENDING = 1,         /* ringkv_wait timed out, and the operation goes on. */
    RINGKV_NOT_WATCHED = 2,     /* The key is not watched, or not yet loaded. */
    RINGKV_UNAVAILABLE = 3,     /* Too few nodes could be reached. */
    RINGKV_NOT_OWNER = 4,       /* The key belongs to another name, or needs ringkv_acquire. */
    RINGKV_FENCED = 5,          /* The writer's name was opened again, adopted or retired, or lost its lease. */
    RINGKV_OVERLOADED = 6,      /* A limit on memory was reached. */
    RINGKV_TOO_LARGE = 7,       /* A key is over 1 KiB, or a value over 4 MiB. */
    RINGKV_OUTCOME_UNKNOWN = 8, /* The write may have been applied, or may still be. */
    RINGKV_DENIED = 9,          /* The credential does not allow the call. */
    RINGKV_CLOSED = 10,         /* The client is closed, or this process is a fork. */
    RINGKV_INVALID = 11,        /* An argument or the configuration is wrong. */
    RINGKV_NOT_FOUND = 12,      /* The key of a write with RINGKV_IF_EXISTS has no value, or a message is acknowledged or has expired. */
    RINGKV_EXISTS = 13,         /* The key of ringkv_create, or of a put with RINGKV_IF_ABSENT, has a value, whoever owns it. */
    RINGKV_CONFLICT = 14,       /* The key of a comparison has another version. */
    RINGKV_INBOX_FULL = 15      /* The address of a message has max_inbox_keys. */
} ringkv_status;

typedef struct ringkv_client ringkv_client;
typedef struct ringkv_view ringkv_view;
typedef struct ringkv_reader ringkv_reader;
typedef struct ringkv_writer ringkv_writer;
typedef struct ringkv_writer_watch ringkv_writer_watch;
typedef struct ringkv_future ringkv_future;
typedef struct ringkv_completion_queue ringkv_completion_queue;

/* Arbitrary bytes, with no terminator. data may be NULL if length is 0. */
typedef struct ringkv_bytes {
    const char *data;
    size_t length;
} ringkv_bytes;

/* The state of one key. The library owns the memory that it points to. */
typedef struct ringkv_item {
    ringkv_bytes key, value;
    /* The name of the writer that owns the key, or empty. */
    ringkv_bytes owner;
    /* The version: the values of one key are ordered by generation, then by counter. */
    uint64_t generation, counter;
    /* The item reflects every write saved more than this long ago. INT64_MAX if it is not watched. */
    int64_t lag_nanoseconds;
    /* 0 if the key is absent or deleted. An empty value is found. */
    int32_t is_found;
    /* For the library's own use. */
    uint32_t reserved;
} ringkv_item;

/* Describes the calling thread's last failure, until its next call of the library. */
const char *ringkv_get_last_error(void);

/* Futures.
 *
 * A function that takes a ringkv_future ** never waits for the network. On RINGKV_OK the operation
 * has started, and *future is its outcome, which the caller frees. Otherwise *future is NULL.
 * Pass NULL for an outcome that you do not need.
 */

/* Returns the outcome, or RINGKV_PENDING after timeout_milliseconds. 0 polls; -1 has no timeout. */
ringkv_status ringkv_wait(ringkv_future *future, int64_t timeout_milliseconds);
/* Returns the items of a complete future, valid until it is freed. Before that *count is 0. After a failure
 * it is 0 too, except that a scan, ringkv_load_own_keys and ringkv_adopt have the keys that they reached, and a conditional write the newest item. */
const ringkv_item *ringkv_get_result(ringkv_future *future, size_t *count);
/* Does not cancel the operation. */
void ringkv_free_future(ringkv_future *future);

/* Completion queues, with which one thread waits for many futures. */

ringkv_status ringkv_open_completion_queue(ringkv_completion_queue **queue);
/* No other call may be using queue. */
void ringkv_close_completion_queue(ringkv_completion_queue *queue);
/* Adds future to queue once it is complete, even if it was freed. The calls before that add it once. */
ringkv_status ringkv_notify_on_completion(ringkv_future *future, ringkv_completion_queue *queue);
/* Removes the oldest future of queue, or returns RINGKV_PENDING after a timeout as in ringkv_wait. *future equals
 * the pointer that was passed to ringkv_notify_on_completion, and needs a ringkv_free_future of its own. */
ringkv_status ringkv_take_completion(ringkv_completion_queue *queue, int64_t timeout_milliseconds, ringkv_future **future);

/* Clients. A process normally needs one. */

/* Zero-initialize it: NULL and 0 select the defaults. */
typedef struct ringkv_config {
    /* HOST:PORT of one or more nodes, separated by commas. Required. */
    const char *addresses;
    /* A credential from "ringkv credentials". The default is no TLS. */
    const char *credentials_file;
    /* The only cluster to connect to. The default is the first that answers. */
    uint64_t cluster_id;
    /* Bounds the wait for an unavailable cluster. The default is 10,000. */
    int64_t timeout_milliseconds;
    /* Set it if the values are already compressed or encrypted. */
    int32_t disable_compression;
} ringkv_config;

/* Blocks until a node has answered. */
ringkv_status ringkv_connect(const ringkv_config *config, ringkv_client **client);
/* Is ringkv_connect for a client that prefers the nodes or relays of rack. NULL or "" selects $RINGKV_RACK, as ringkv_connect does. */
ringkv_status ringkv_connect_in_rack(const ringkv_config *config, const char *rack, ringkv_client **client);
/* Is ringkv_connect_in_rack where config->addresses lists "ringkv relay" processes. The client then dials no node. */
ringkv_status ringkv_connect_to_relays(const ringkv_config *config, const char *rack, ringkv_client **client);
/* Blocks until the writers are flushed and the sends and conditional writes are complete, and returns the first error that ringkv_wait has not. Views keep their
 * contents, with growing lag. Views and writers must still be closed, before or after. */
ringkv_status ringkv_close(ringkv_client *client);
/* Exchanges one tick's messages: sends the writes so far, and returns once the views have what has arrived. It does not wait for the network.
 * The client then sends and receives only in the next ringkv_poll, which is expected in next_poll_nanoseconds, and while a fetch, watch, flush
 * or open is incomplete. If that call is late, the client runs as usual until it comes, so a stalled program keeps its leases. */
ringkv_status ringkv_poll(ringkv_client *client, int64_t next_poll_nanoseconds);
/* Reads keys from the cluster, and watches nothing. The result has an item for each key, in order. */
ringkv_status ringkv_fetch(ringkv_client *client, const ringkv_bytes *keys, size_t count, ringkv_future **future);

/* Is ringkv_fetch for one key, and also gets its time to live. */
ringkv_status ringkv_fetch_ttl(ringkv_client *client, ringkv_bytes key, ringkv_future **future);
/* Returns the nanoseconds that the key of a successful ringkv_fetch_ttl had left, or 0 if it is absent or has no TTL. */
int64_t ringkv_get_ttl(ringkv_future *future);

/* Zero-initialize it. */
typedef struct ringkv_scan_options {
    /* Unless empty, the scan starts after this key, in its own order. So a page's last key is the cursor of the next. */
    ringkv_bytes after;
    /* Unless 0, the most items. */
    uint32_t limit;
    int32_t is_reverse, omits_values;
} ringkv_scan_options;

/* Reads the keys under prefix that have a value from the cluster, in key order. It is no snapshot. options may be NULL. */
ringkv_status ringkv_scan(ringkv_client *client, ringkv_bytes prefix, const ringkv_scan_options *options, ringkv_future **future);

/* Conditional writes of keys without an owner. They need no writer. Those of one key apply in call order, but have no order with a writer's. None is applied twice.
 * The result is one item: with key and version, or after RINGKV_EXISTS or RINGKV_CONFLICT the newest one.
 * ttl_milliseconds is a new time to live, 0 for none, or RINGKV_KEEP_TTL. The version 0.0 matches a key without a value. */

enum { RINGKV_KEEP_TTL = -1 };

ringkv_status ringkv_create(ringkv_client *client, ringkv_bytes key, ringkv_bytes value, int64_t ttl_milliseconds, ringkv_future **future);
ringkv_status ringkv_compare_and_swap(ringkv_client *client, ringkv_bytes key, uint64_t generation, uint64_t counter, ringkv_bytes value, int64_t ttl_milliseconds, ringkv_future **future);
ringkv_status ringkv_compare_and_delete(ringkv_client *client, ringkv_bytes key, uint64_t generation, uint64_t counter, ringkv_future **future);

/* Views. The watches and unwatches of one key, or of one prefix, apply in call order. */

/* Past max_bytes of keys and values, watches fail with RINGKV_OVERLOADED. 0 selects 1 GiB.
 * If writes take the view past twice max_bytes, it evicts its largest watches: reads of their keys get RINGKV_NOT_WATCHED,
 * and ringkv_get_lag returns INT64_MAX until the program has unwatched them. It may then watch them again. */
ringkv_status ringkv_open_view(ringkv_client *client, int64_t max_bytes, ringkv_view **view);
/* Unwatches everything. Readers must still be closed, before or after. */
void ringkv_close_view(ringkv_view *view);
/* Adds one reference to each key, which need not exist. It succeeds once all are readable, or adds none. */
ringkv_status ringkv_watch(ringkv_view *view, const ringkv_bytes *keys, size_t count, ringkv_future **future);
/* Watches every present and future key under prefix. */
ringkv_status ringkv_watch_prefix(ringkv_view *view, ringkv_bytes prefix, ringkv_future **future);
/* Each removes one reference, if there is any. */
ringkv_status ringkv_unwatch(ringkv_view *view, const ringkv_bytes *keys, size_t count, ringkv_future **future);
ringkv_status ringkv_unwatch_prefix(ringkv_view *view, ringkv_bytes prefix, ringkv_future **future);
/* Trades latency between ticks for fewer messages: the nodes send their changes just before each tick,
 * of which the next is in delay_nanoseconds. An interval of 0, the default, asks for each change at once. */
ringkv_status ringkv_set_tick(ringkv_view *view, int64_t delay_nanoseconds, int64_t interval_nanoseconds);
/* Returns the highest lag of any watched key in nanoseconds, 0 if there is none, or INT64_MAX if view is NULL or has evicted a watch. */
int64_t ringkv_get_lag(ringkv_view *view);

/* Readers. Open one for each thread that reads a view.
 *
 * The items of a reader point into the view, and stay valid and unchanged until its next
 * ringkv_end_tick. Until then it keeps replaced values in memory; once those exceed the view's
 * max_bytes by 64 MiB, its reads fail with RINGKV_OVERLOADED. Its items never delay updates or other readers.
 * If commits overlap 8 attempts of a ringkv_get_many or ringkv_take_changes, updates wait for the rest of that call.
 */

ringkv_status ringkv_open_reader(ringkv_view *view, ringkv_reader **reader);
void ringkv_close_reader(ringkv_reader *reader);
/* Reads from memory, with no lock, allocation or system call. item->key is key. */
ringkv_status ringkv_get(ringkv_reader *reader, ringkv_bytes key, ringkv_item *item);
/* A faster ringkv_get for each key. On RINGKV_NOT_WATCHED the items of the watched keys are valid. */
ringkv_status ringkv_get_many(ringkv_reader *reader, const ringkv_bytes *keys, size_t count, ringkv_item *items);
/* Returns each watched key that has changed since the last call on this view, once, in its present
 * state. The first call returns every key that has a version. The array and its keys are valid until
 * the reader's next ringkv_take_changes or ringkv_end_tick. It never waits for the network.
 * Keys that both entered and left the view since the last call are omitted once they take a quarter of max_bytes. */
ringkv_status ringkv_take_changes(ringkv_reader *reader, const ringkv_item **items, size_t *count);
/* Invalidates the reader's items. Call it after each tick. */
void ringkv_end_tick(ringkv_reader *reader);

/* Writers. The operations on one key apply in call order. Once a future has succeeded, the
 * client's views reflect its write. */

/* Zero-initialize it. */
typedef struct ringkv_writer_options {
    /* Unless 0, the open fails with RINGKV_FENCED if the name was opened or adopted after this epoch. */
    uint64_t if_epoch;
    /* Unless 0, the writer is fenced and reported once the library has not renewed it for this long. */
    int64_t lease_milliseconds;
} ringkv_writer_options;

/* Opens name and fences any earlier writer of it. options may be NULL. It blocks. */
ringkv_status ringkv_open_writer(ringkv_client *client, const char *name, const ringkv_writer_options *options, ringkv_writer **writer);
/* Returns 0 if writer is NULL. */
uint64_t ringkv_get_epoch(ringkv_writer *writer);
/* Blocks for a flush and for the delivery of the name's outbox, and returns their error. A fence alone is none. The name keeps its keys. */
ringkv_status ringkv_close_writer(ringkv_writer *writer);
/* The future completes with RINGKV_CLOSED or RINGKV_FENCED, once the writer is that. In a healthy
 * cluster it follows the fence within 2 s, also if the writer is idle. It may outlive the writer. */
ringkv_status ringkv_get_done_future(ringkv_writer *writer, ringkv_future **future);
/* Returns RINGKV_OK until that future completes, and then its status. It never blocks. */
ringkv_status ringkv_get_writer_error(ringkv_writer *writer);
/* Returns 1 if that status is RINGKV_FENCED because the cluster was recovered, and otherwise 0. Saved writes may then
 * be lost: open the name again with if_epoch, and take its state from ringkv_load_own_keys. It never blocks. */
int ringkv_is_writer_recovered(ringkv_writer *writer);
/* Each is retried until it is saved or ownership is lost. The result is one item, with key and version. */
ringkv_status ringkv_put(ringkv_writer *writer, ringkv_bytes key, ringkv_bytes value, ringkv_future **future);
ringkv_status ringkv_delete(ringkv_writer *writer, ringkv_bytes key, ringkv_future **future);
/* Zero-initialize it. A put without an option clears it. */
typedef struct ringkv_put_options {
    /* Unless 0, the cluster deletes the key once this long has passed since the write was saved. */
    int64_t ttl_milliseconds;
    /* The cluster deletes the key when the writer closes, is fenced or loses its lease, which it must have. */
    int32_t is_ephemeral;
} ringkv_put_options;

ringkv_status ringkv_put_with_options(ringkv_writer *writer, ringkv_bytes key, ringkv_bytes value, ringkv_put_options options, ringkv_future **future);

/* What a write requires of its key. It is checked before the key's ownership. */
typedef enum ringkv_condition {
    RINGKV_UNCONDITIONAL = 0,
    RINGKV_IF_EXISTS = 1, /* The write never creates the key. */
    RINGKV_IF_ABSENT = 2  /* The put only creates the key, also if this name has lost it. */
} ringkv_condition;

ringkv_status ringkv_put_if(ringkv_writer *writer, ringkv_bytes key, ringkv_bytes value, ringkv_put_options options, ringkv_condition condition, ringkv_future **future);
ringkv_status ringkv_delete_if_exists(ringkv_writer *writer, ringkv_bytes key, ringkv_future **future);
/* Gives up ownership, and saves *final_value. If final_value is NULL, the key keeps its value and its
 * deadline. The release of an ephemeral key fails with RINGKV_INVALID. */
ringkv_status ringkv_release(ringkv_writer *writer, ringkv_bytes key, const ringkv_bytes *final_value, ringkv_future **future);
/* A TTL in options sets a new deadline, with or without final_value. */
ringkv_status ringkv_release_with_options(ringkv_writer *writer, ringkv_bytes key, const ringkv_bytes *final_value, ringkv_put_options options, ringkv_future **future);
/* Takes a key that is absent, released or owned by this name; with is_forced, any key. The result is its newest item. */
ringkv_status ringkv_acquire(ringkv_writer *writer, ringkv_bytes key, int32_t is_forced, ringkv_future **future);
/* Acquires the keys under prefix that this name owns. The result has their items, in key order.
 * It omits the keys that you write while it runs, unless those writes are refused.
 * A lost key becomes writable when ringkv_get_result returns it. */
ringkv_status ringkv_load_own_keys(ringkv_writer *writer, ringkv_bytes prefix, ringkv_future **future);
/* Completes after every earlier write, with the first error among them. It omits a write if ringkv_wait has returned
 * its outcome, or the outcome of a flush that covered it. So the error of a future that was freed before that is repeated,
 * also by a close. No flush reports a later write's failure. An acquisition that has a future reports its error only there.
 * With no such error, it fails if the writer was closed or fenced. */
ringkv_status ringkv_flush(ringkv_writer *writer, ringkv_future **future);

/* Commits. Their keys must share one {tag}. One ringkv_get_many, ringkv_take_changes or
 * ringkv_fetch never shows part of a commit. */

typedef enum ringkv_write_kind {
    RINGKV_PUT = 0,
    RINGKV_DELETE = 1,
    RINGKV_RELEASE = 2,            /* Saves value. */
    RINGKV_RELEASE_KEEP_VALUE = 3,
    /* These test their key as it is before the commit, and fail the whole commit. */
    RINGKV_PUT_IF_EXISTS = 4,
    RINGKV_PUT_IF_ABSENT = 5,
    RINGKV_DELETE_IF_EXISTS = 6,
    /* If a commit with one of these fails, in any way, later writes of its keys fail with RINGKV_NOT_OWNER until they are acquired. */
    RINGKV_ACK = 7, /* key is the token of a message whose address the commit writes, and value the reply. */
    RINGKV_SEND = 8 /* key is an address, of any tag, and value the body. It is sent if and only if the commit is saved. */
} ringkv_write_kind;

typedef struct ringkv_write {
    ringkv_write_kind kind;
    ringkv_bytes key, value;
    /* A delete ignores them. */
    ringkv_put_options options;
} ringkv_write;

/* Applies all writes or none, also after RINGKV_OUTCOME_UNKNOWN. The result has no items. */
ringkv_status ringkv_commit(ringkv_writer *writer, const ringkv_write *writes, size_t count, ringkv_future **future);
/* Is ringkv_acquire for all keys or none. The result has an item for each key, in order. */
ringkv_status ringkv_acquire_group(ringkv_writer *writer, const ringkv_bytes *keys, size_t count, int32_t is_forced, ringkv_future **future);

/* Messages to the owner of an address, which is a key with a {tag}. Each is applied exactly once. See docs/messages.md. */

/* Zero-initialize it. */
typedef struct ringkv_send_options {
    /* How long after its acknowledgement the ID is still a duplicate. 0 selects 24 hours. */
    int64_t deduplication_milliseconds;
    /* Unless 0, the message expires if it is not acknowledged in this time. */
    int64_t ttl_milliseconds;
    /* Unless 0, the send fails with RINGKV_INBOX_FULL if the address has this many messages and receipts. */
    int64_t max_inbox_keys;
} ringkv_send_options;

typedef struct ringkv_message {
    ringkv_bytes address, id, body;
    /* The key of its RINGKV_ACK. It may be copied. */
    ringkv_bytes token;
} ringkv_message;

/* Succeeds once the message is saved, also for a duplicate of id. Repeat it after any error. options may be NULL. */
ringkv_status ringkv_send(ringkv_client *client, ringkv_bytes address, ringkv_bytes id, ringkv_bytes body, const ringkv_send_options *options, ringkv_future **future);
/* Is ringkv_send that also waits for the acknowledgement, for the client's timeout. The result is one item, whose value is the reply. */
ringkv_status ringkv_call(ringkv_client *client, ringkv_bytes address, ringkv_bytes id, ringkv_bytes body, const ringkv_send_options *options, ringkv_future **future);
/* Delivers the pending and later messages of address. Call it after each successful acquisition of address. A release or
 * a delete that does not fail, and a failed commit of address with RINGKV_ACK or RINGKV_SEND, end the subscription. */
ringkv_status ringkv_subscribe(ringkv_writer *writer, ringkv_bytes address, ringkv_future **future);
ringkv_status ringkv_unsubscribe(ringkv_writer *writer, ringkv_bytes address);
/* Takes the messages that have arrived since the last call. On RINGKV_OK, *future is complete. future must not be NULL. */
ringkv_status ringkv_take_messages(ringkv_writer *writer, ringkv_future **future);
/* Is ringkv_get_result for ringkv_take_messages. */
const ringkv_message *ringkv_get_messages(ringkv_future *future, size_t *count);

/* Takeover. */

typedef enum ringkv_writer_state {
    RINGKV_WRITER_ALIVE = 0,        /* Also a writer without a lease whose process has died. */
    RINGKV_WRITER_CLOSED = 1,       /* It was closed, or its name was retired. */
    RINGKV_WRITER_LEASE_LAPSED = 2, /* Its keys await ringkv_adopt or a restart. */
    RINGKV_WRITER_ADOPTED = 3,
    RINGKV_WRITER_RECOVERED = 4     /* A recovery of the cluster ended it. Its process may be alive, and reopen the name. */
} ringkv_writer_state;

typedef struct ringkv_writer_event {
    ringkv_bytes name;
    uint64_t epoch;
    /* 0 once the writer has ended, and no range can save its writes. */
    int32_t is_alive;
    /* A ringkv_writer_state. It is reported as soon as it is decided, which is all that ringkv_adopt needs. */
    int32_t state;
} ringkv_writer_event;

ringkv_status ringkv_open_writer_watch(ringkv_client *client, ringkv_bytes prefix, ringkv_writer_watch **watch);
/* Fails an incomplete poll. */
void ringkv_close_writer_watch(ringkv_writer_watch *watch);
/* The first poll gets the present state of each writer name under the prefix. A later one completes
 * when some have changed. Until a call has returned the outcome of a poll, later polls share it, so a poll that
 * is freed after a timeout loses no event. future must not be NULL. */
ringkv_status ringkv_poll_writers(ringkv_writer_watch *watch, ringkv_future **future);
/* Is ringkv_get_result for a poll. */
const ringkv_writer_event *ringkv_get_writer_events(ringkv_future *future, size_t *count);
/* Fences that epoch of name, and takes its keys. The result has their items, in key order. If another
 * writer has won, or name was opened again, it fails with RINGKV_FENCED, which does not fence writer.
 * After RINGKV_OUTCOME_UNKNOWN, repeat it, and then call ringkv_load_own_keys: a result omits the keys
 * that an earlier attempt took. */
ringkv_status ringkv_adopt(ringkv_writer *writer, ringkv_bytes name, uint64_t epoch, ringkv_future **future);

#ifndef _WIN32
#pragma GCC visibility pop
#endif
#ifdef __cplusplus
}
#endif
#endif
