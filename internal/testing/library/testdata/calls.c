/* Checks every call of ringkv.h from C, against the cluster in the first argument. */
#define _GNU_SOURCE
#ifndef _WIN32
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#endif

#include "check.h"

static ringkv_client *client;
static ringkv_view *view;
static ringkv_reader *reader;
static ringkv_writer *writer;
static ringkv_future *future;
static ringkv_item item;

#define RUN(function, ...) finish_operation(function(__VA_ARGS__, &future), &future)

static int has_value(const char *key, const char *expected) {
    CHECK(ringkv_get(reader, to_bytes(key), &item) == RINGKV_OK);
    return expected == NULL ? !item.is_found : item.is_found && is_equal(item.value, expected);
}

static size_t count_changes(void) {
    const ringkv_item *changes;
    size_t count;
    CHECK(ringkv_take_changes(reader, &changes, &count) == RINGKV_OK);
    if (count > 0) item = changes[0];
    return count;
}

static void test_bad_input(const char *addresses) {
    ringkv_client *refused;
    ringkv_writer *unnamed;
    ringkv_view *negative;
    ringkv_config config = {"portless", NULL, 0, 0, 0};
    CHECK(ringkv_connect(NULL, &refused) == RINGKV_INVALID && refused == NULL);
    CHECK(ringkv_connect(&config, &refused) == RINGKV_INVALID && strstr(ringkv_get_last_error(), "portless") != NULL);
    config.addresses = addresses;
    config.cluster_id = 2;
    CHECK(ringkv_connect(&config, &refused) != RINGKV_OK && strstr(ringkv_get_last_error(), "cluster") != NULL);
    CHECK(ringkv_open_writer(client, NULL, NULL, &unnamed) == RINGKV_INVALID);
    CHECK(ringkv_open_view(client, -1, &negative) == RINGKV_INVALID);
    CHECK(ringkv_put(NULL, to_bytes("key"), to_bytes(""), &future) == RINGKV_INVALID && future == NULL);
    ringkv_bytes large = {calloc(1, (4 << 20) + 1), (4 << 20) + 1};
    CHECK(ringkv_put(writer, to_bytes("c/large"), large, NULL) == RINGKV_TOO_LARGE);
    CHECK(ringkv_watch(view, &large, 1, NULL) == RINGKV_TOO_LARGE);
    CHECK(ringkv_get(reader, large, &item) == RINGKV_NOT_WATCHED);

    large.length--;
    ringkv_view *small;
    CHECK(RUN(ringkv_put, writer, to_bytes("large"), large) == RINGKV_OK && ringkv_open_view(client, 1000, &small) == RINGKV_OK);
    CHECK(RUN(ringkv_watch_prefix, small, to_bytes("large")) == RINGKV_OVERLOADED);
    ringkv_close_view(small);
}

static void test_reads(void) {
    const ringkv_bytes keys[] = {to_bytes("c/key"), to_bytes("c/absent"), to_bytes("c/unwatched")};
    CHECK(ringkv_get(reader, keys[0], &item) == RINGKV_NOT_WATCHED && item.lag_nanoseconds == INT64_MAX && ringkv_get_lag(view) == 0);
    CHECK(RUN(ringkv_put, writer, keys[0], to_bytes("first")) == RINGKV_OK && RUN(ringkv_watch, view, keys, 2) == RINGKV_OK);
    ringkv_item items[3];
    CHECK(ringkv_get_many(reader, keys, 3, items) == RINGKV_NOT_WATCHED && items[2].lag_nanoseconds == INT64_MAX);
    CHECK(is_equal(items[0].value, "first") && is_equal(items[0].owner, "c") && items[0].generation > 0 && !items[1].is_found);
    CHECK(items[1].lag_nanoseconds > 0 && items[1].lag_nanoseconds < INT64_MAX && ringkv_get_lag(view) > 0);
    CHECK(count_changes() == 1 && count_changes() == 0);

    CHECK(ringkv_put(writer, keys[0], to_bytes("second"), NULL) == RINGKV_OK && ringkv_put(writer, keys[0], to_bytes(""), &future) == RINGKV_OK);
    ringkv_future *last_write = future;
    size_t count;
    CHECK(RUN(ringkv_flush, writer) == RINGKV_OK && ringkv_wait(last_write, 0) == RINGKV_OK && has_value("c/key", ""));
    CHECK(ringkv_get_result(last_write, &count)->counter == item.counter && count == 1 && is_equal(items[0].value, "first"));
    ringkv_free_future(last_write);
    CHECK(count_changes() == 1 && RUN(ringkv_delete, writer, keys[0]) == RINGKV_OK);
    CHECK(count_changes() == 1 && !item.is_found && is_equal(item.key, "c/key"));

    /* No call but the last is waited for, and the references still balance. */
    for (int round = 0; round < 20; round++) {
        CHECK(ringkv_watch(view, keys, 3, NULL) == RINGKV_OK && ringkv_unwatch(view, keys, 3, NULL) == RINGKV_OK);
    }
    CHECK(RUN(ringkv_unwatch, view, keys, 1) == RINGKV_OK && ringkv_get_many(reader, keys, 3, items) == RINGKV_NOT_WATCHED);
    CHECK(items[0].lag_nanoseconds == INT64_MAX && items[1].lag_nanoseconds < INT64_MAX && items[2].lag_nanoseconds == INT64_MAX);
}

static void test_prefixes(void) {
    CHECK(RUN(ringkv_put, writer, to_bytes("c/prefix/old"), to_bytes("1")) == RINGKV_OK);
    for (int count = 0; count < 2; count++) CHECK(RUN(ringkv_watch_prefix, view, to_bytes("c/prefix/")) == RINGKV_OK);
    CHECK(has_value("c/prefix/old", "1") && has_value("c/prefix/new", NULL) && has_value("c/prefix/", NULL) && count_changes() == 1);
    CHECK(ringkv_get(reader, to_bytes("c/prefix"), &item) == RINGKV_NOT_WATCHED);
    CHECK(RUN(ringkv_unwatch_prefix, view, to_bytes("c/prefix/")) == RINGKV_OK);
    CHECK(RUN(ringkv_put, writer, to_bytes("c/prefix/new"), to_bytes("2")) == RINGKV_OK && has_value("c/prefix/new", "2"));
    CHECK(RUN(ringkv_unwatch_prefix, view, to_bytes("c/prefix/")) == RINGKV_OK && count_changes() == 0);
    CHECK(ringkv_get(reader, to_bytes("c/prefix/new"), &item) == RINGKV_NOT_WATCHED && ringkv_get(reader, to_bytes("c/prefix/x"), &item) == RINGKV_NOT_WATCHED);
    CHECK(RUN(ringkv_watch_prefix, view, to_bytes("c/prefix/")) == RINGKV_OK);
}

/* With a tick of 150 ms the lag passes 100 ms, and another client's write still arrives. */
static void test_tick(const char *addresses) {
    ringkv_client *other = connect_client(addresses);
    ringkv_writer *other_writer;
    CHECK(ringkv_set_tick(view, 0, -1) == RINGKV_INVALID && ringkv_set_tick(view, 0, 150000000) == RINGKV_OK);
    CHECK(ringkv_open_writer(other, "c tick", NULL, &other_writer) == RINGKV_OK);
    while (ringkv_get_lag(view) < 100000000) usleep(1000);
    CHECK(RUN(ringkv_put, other_writer, to_bytes("c/prefix/tick"), to_bytes("1")) == RINGKV_OK);
    while (!has_value("c/prefix/tick", "1")) usleep(1000);
    CHECK(ringkv_set_tick(view, 0, 0) == RINGKV_OK && ringkv_close_writer(other_writer) == RINGKV_OK && ringkv_close(other) == RINGKV_OK);
}

static void test_ownership(void) {
    const ringkv_bytes key = to_bytes("c/player");
    ringkv_writer *other, *successor;
    size_t count;
    CHECK(ringkv_open_writer(client, "c other", NULL, &other) == RINGKV_OK && RUN(ringkv_put, other, key, to_bytes("gold")) == RINGKV_OK);
    CHECK(RUN(ringkv_acquire, writer, key, 0) == RINGKV_NOT_OWNER && strstr(ringkv_get_last_error(), "c other") != NULL);
    CHECK(RUN(ringkv_release, other, key, NULL) == RINGKV_OK && ringkv_acquire(writer, key, 0, &future) == RINGKV_OK);
    CHECK(ringkv_wait(future, -1) == RINGKV_OK && is_equal(ringkv_get_result(future, &count)->value, "gold"));
    ringkv_free_future(future);
    CHECK(ringkv_put(other, key, to_bytes("late"), NULL) == RINGKV_OK && RUN(ringkv_flush, other) == RINGKV_NOT_OWNER);
    const ringkv_bytes empty = {NULL, 0};
    CHECK(RUN(ringkv_acquire, other, key, 1) == RINGKV_OK && RUN(ringkv_release, other, key, &empty) == RINGKV_OK);
    CHECK(ringkv_fetch(client, &key, 1, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
    item = *ringkv_get_result(future, &count);
    CHECK(item.is_found && item.value.length == 0 && item.owner.length == 0);
    ringkv_free_future(future);

    CHECK(ringkv_load_own_keys(writer, to_bytes("c/"), &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
    const ringkv_item *owned = ringkv_get_result(future, &count);
    CHECK(count == 2 && is_equal(owned[0].key, "c/prefix/new") && is_equal(owned[1].value, "1"));
    ringkv_free_future(future);
    const ringkv_writer_options options = {ringkv_get_epoch(other), 0};
    CHECK(ringkv_open_writer(client, "c other", &options, &successor) == RINGKV_OK && ringkv_close_writer(successor) == RINGKV_OK);
    CHECK(ringkv_open_writer(client, "c other", &options, &successor) == RINGKV_FENCED);
    CHECK(ringkv_put(other, to_bytes("c/fenced"), empty, NULL) == RINGKV_OK && ringkv_close_writer(other) == RINGKV_FENCED);
}

/* A flush and a close repeat the failure of a write, unless ringkv_wait has returned it. */
static void test_observed_failures(void) {
    const ringkv_bytes foreign_key = to_bytes("observed/foreign"), value = to_bytes("1");
    const ringkv_write write = {RINGKV_PUT, foreign_key, value, {0, 0}};
    ringkv_writer *refused;
    ringkv_future *held;
    CHECK(ringkv_open_writer(client, "observed", NULL, &refused) == RINGKV_OK && RUN(ringkv_put, writer, foreign_key, value) == RINGKV_OK);
    CHECK(RUN(ringkv_delete, refused, foreign_key) == RINGKV_NOT_OWNER && RUN(ringkv_release, refused, foreign_key, NULL) == RINGKV_NOT_OWNER);
    CHECK(RUN(ringkv_commit, refused, &write, 1) == RINGKV_NOT_OWNER && RUN(ringkv_flush, refused) == RINGKV_OK);
    for (int is_freed = 0; is_freed < 2; is_freed++) {
        CHECK(ringkv_put(refused, foreign_key, value, &held) == RINGKV_OK);
        if (is_freed) ringkv_free_future(held);
        for (int round = 0; round < 200; round++) CHECK(RUN(ringkv_put, refused, foreign_key, value) == RINGKV_NOT_OWNER);
        CHECK(RUN(ringkv_flush, refused) == RINGKV_NOT_OWNER && RUN(ringkv_flush, refused) == RINGKV_OK);
        if (!is_freed) CHECK(finish_operation(RINGKV_OK, &held) == RINGKV_NOT_OWNER);
    }
    CHECK(RUN(ringkv_put, refused, foreign_key, value) == RINGKV_NOT_OWNER && ringkv_close_writer(refused) == RINGKV_OK);
}

static void test_completion_queue(void) {
    ringkv_completion_queue *queue, *closed_queue;
    ringkv_writer *notifying;
    ringkv_future *done, *taken;
    CHECK(ringkv_open_completion_queue(NULL) == RINGKV_INVALID && ringkv_take_completion(NULL, 0, &taken) == RINGKV_INVALID);
    CHECK(ringkv_open_completion_queue(&queue) == RINGKV_OK && ringkv_open_completion_queue(&closed_queue) == RINGKV_OK);
    CHECK(ringkv_open_writer(client, "notifying", NULL, &notifying) == RINGKV_OK && ringkv_get_done_future(notifying, &done) == RINGKV_OK);
    CHECK(ringkv_notify_on_completion(NULL, queue) == RINGKV_INVALID && ringkv_notify_on_completion(done, closed_queue) == RINGKV_OK);
    CHECK(ringkv_notify_on_completion(done, queue) == RINGKV_OK && ringkv_notify_on_completion(done, queue) == RINGKV_OK);
    ringkv_close_completion_queue(closed_queue);
    CHECK(ringkv_take_completion(queue, 10, &taken) == RINGKV_PENDING && taken == NULL);

    CHECK(ringkv_put(notifying, to_bytes("notifying/key"), to_bytes("1"), &future) == RINGKV_OK && ringkv_notify_on_completion(future, queue) == RINGKV_OK);
    ringkv_free_future(future);
    CHECK(finish_operation(ringkv_take_completion(queue, -1, &taken), &taken) == RINGKV_OK);

    CHECK(ringkv_close_writer(notifying) == RINGKV_OK && ringkv_take_completion(queue, -1, &taken) == RINGKV_OK && taken == done);
    CHECK(finish_operation(RINGKV_OK, &taken) == RINGKV_CLOSED && ringkv_take_completion(queue, 10, &taken) == RINGKV_PENDING);
    /* A complete future is added at once. */
    CHECK(ringkv_notify_on_completion(done, queue) == RINGKV_OK && ringkv_take_completion(queue, 0, &taken) == RINGKV_OK && taken == done);
    ringkv_free_future(taken);
    CHECK(ringkv_notify_on_completion(done, queue) == RINGKV_OK && finish_operation(RINGKV_OK, &done) == RINGKV_CLOSED);
    ringkv_close_completion_queue(queue);
}

static void test_flush(void) {
    const ringkv_bytes foreign_key = to_bytes("flush/foreign"), value = to_bytes("1");
    ringkv_writer *flushed, *successor;
    ringkv_future *flushes[2], *acquisition;
    CHECK(ringkv_open_writer(client, "flushed", NULL, &flushed) == RINGKV_OK && RUN(ringkv_put, writer, foreign_key, value) == RINGKV_OK);
    for (int round = 0; round < 100; round++) {
        const int failing_tick = round % 2;
        for (int tick = 0; tick < 2; tick++) {
            CHECK(ringkv_put(flushed, tick == failing_tick ? foreign_key : to_bytes("flush/own"), value, NULL) == RINGKV_OK);
            CHECK(ringkv_flush(flushed, &flushes[tick]) == RINGKV_OK);
        }
        const ringkv_status first = finish_operation(RINGKV_OK, &flushes[0]), second = finish_operation(RINGKV_OK, &flushes[1]);
        CHECK(failing_tick == 0 ? first == RINGKV_NOT_OWNER : first == RINGKV_OK && second == RINGKV_NOT_OWNER);
        CHECK(ringkv_acquire(flushed, foreign_key, 0, &acquisition) == RINGKV_OK && RUN(ringkv_flush, flushed) == RINGKV_OK);
        CHECK(finish_operation(RINGKV_OK, &acquisition) == RINGKV_NOT_OWNER);
    }
    CHECK(ringkv_acquire(flushed, foreign_key, 0, NULL) == RINGKV_OK && RUN(ringkv_flush, flushed) == RINGKV_NOT_OWNER);
    /* The puts give the first flush, whose error no call returns, the time to complete. */
    CHECK(ringkv_put(flushed, foreign_key, value, NULL) == RINGKV_OK && ringkv_flush(flushed, &flushes[0]) == RINGKV_OK);
    ringkv_free_future(flushes[0]);
    for (int round = 0; round < 10; round++) CHECK(RUN(ringkv_put, flushed, to_bytes("flush/own"), value) == RINGKV_OK);
    CHECK(RUN(ringkv_flush, flushed) == RINGKV_NOT_OWNER && RUN(ringkv_flush, flushed) == RINGKV_OK);
    CHECK(ringkv_open_writer(client, "flushed", NULL, &successor) == RINGKV_OK && RUN(ringkv_get_done_future, flushed) == RINGKV_FENCED);
    CHECK(RUN(ringkv_flush, flushed) == RINGKV_FENCED && ringkv_close_writer(flushed) == RINGKV_OK && ringkv_close_writer(successor) == RINGKV_OK);
}

static void test_abandoned_poll(void) {
    ringkv_writer_watch *watch;
    ringkv_writer *opened;
    size_t count;
    CHECK(ringkv_open_writer_watch(client, to_bytes("polled"), &watch) == RINGKV_OK && RUN(ringkv_poll_writers, watch) == RINGKV_OK);
    CHECK(ringkv_poll_writers(watch, &future) == RINGKV_OK && ringkv_wait(future, 10) == RINGKV_PENDING);
    ringkv_free_future(future);
    CHECK(ringkv_open_writer(client, "polled", NULL, &opened) == RINGKV_OK && ringkv_poll_writers(watch, &future) == RINGKV_OK);
    CHECK(ringkv_wait(future, 30000) == RINGKV_OK && ringkv_get_writer_events(future, &count)->is_alive && count == 1);
    ringkv_free_future(future);
    ringkv_close_writer_watch(watch);
    CHECK(ringkv_close_writer(opened) == RINGKV_OK);
}

static void test_null_handles(void) {
    const ringkv_bytes key = to_bytes("key");
    const ringkv_item *changes;
    ringkv_item item;
    size_t count;
    CHECK(ringkv_get(NULL, key, &item) == RINGKV_INVALID && item.lag_nanoseconds == INT64_MAX && ringkv_get(reader, key, NULL) == RINGKV_INVALID);
    CHECK(ringkv_get_many(NULL, &key, 1, &item) == RINGKV_INVALID && ringkv_get_many(reader, NULL, 1, &item) == RINGKV_INVALID);
    CHECK(ringkv_take_changes(NULL, &changes, &count) == RINGKV_INVALID && count == 0 && ringkv_take_changes(reader, NULL, &count) == RINGKV_INVALID);
    ringkv_end_tick(NULL);
    ringkv_bytes null_key = {NULL, 3};
    CHECK(ringkv_get(reader, null_key, &item) == RINGKV_INVALID && ringkv_get_many(reader, &null_key, 1, &item) == RINGKV_INVALID);
    CHECK(ringkv_get_result(NULL, NULL) == NULL && ringkv_get_writer_events(NULL, NULL) == NULL);
    CHECK(ringkv_get_lag(NULL) == INT64_MAX && ringkv_get_epoch(NULL) == 0);
}

static void test_longest_ttl(void) {
    const int64_t max_milliseconds = INT64_C(876000) * 3600000;
    const ringkv_bytes key = to_bytes("longest");
    CHECK(RUN(ringkv_put_with_options, writer, key, key, (ringkv_put_options){INT64_MAX, 0}) == RINGKV_INVALID && RUN(ringkv_flush, writer) == RINGKV_OK);
    CHECK(RUN(ringkv_put_with_options, writer, key, key, (ringkv_put_options){max_milliseconds, 0}) == RINGKV_OK);
    CHECK(ringkv_fetch_ttl(client, key, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK && ringkv_get_ttl(future) / 1000000 > max_milliseconds - 3600000);
    ringkv_free_future(future);
}

/* Returns the next event of watch, which must be the only one. It skips an end that precedes its fence. */
static ringkv_writer_event wait_for_event(ringkv_writer_watch *watch) {
    ringkv_writer_event event;
    do {
        size_t count;
        CHECK(ringkv_poll_writers(watch, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
        event = *ringkv_get_writer_events(future, &count);
        CHECK(count == 1 && is_equal(event.name, "leased"));
        ringkv_free_future(future);
    } while (event.is_alive && event.state != RINGKV_WRITER_ALIVE);
    return event;
}

static void test_takeover(void) {
    ringkv_writer_watch *watch;
    ringkv_writer *leased, *loser;
    size_t count;
    CHECK(ringkv_open_writer_watch(client, to_bytes("leased"), &watch) == RINGKV_OK && RUN(ringkv_poll_writers, watch) == RINGKV_OK);
    CHECK(ringkv_open_writer(client, "leased", &(ringkv_writer_options){0, 1}, &leased) == RINGKV_INVALID);
    CHECK(ringkv_open_writer(client, "leased", &(ringkv_writer_options){0, 60000}, &leased) == RINGKV_OK && wait_for_event(watch).is_alive);
    CHECK(RUN(ringkv_put, leased, to_bytes("orphan"), to_bytes("gold")) == RINGKV_OK && ringkv_close_writer(leased) == RINGKV_OK);
    const ringkv_writer_event death = wait_for_event(watch);
    CHECK(!death.is_alive && ringkv_adopt(writer, to_bytes("leased"), death.epoch, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
    CHECK(is_equal(ringkv_get_result(future, &count)->value, "gold") && count == 1);
    ringkv_free_future(future);
    const ringkv_writer_event adoption = wait_for_event(watch);
    CHECK(death.state == RINGKV_WRITER_CLOSED && adoption.state == RINGKV_WRITER_ADOPTED);
    CHECK(!adoption.is_alive && adoption.epoch == death.epoch);
    CHECK(ringkv_open_writer(client, "loser", NULL, &loser) == RINGKV_OK && RUN(ringkv_adopt, loser, to_bytes("leased"), death.epoch) == RINGKV_FENCED);
    CHECK(ringkv_close_writer(loser) == RINGKV_OK && ringkv_poll_writers(watch, &future) == RINGKV_OK && ringkv_wait(future, 10) == RINGKV_PENDING);
    ringkv_close_writer_watch(watch);
    CHECK(finish_operation(RINGKV_OK, &future) == RINGKV_CLOSED);
}

/* An item of a scan must replace the program's state before its key is written. */
static void test_scan_delivery(void) {
    const ringkv_bytes lost_key = to_bytes("delivery/lost"), served_key = to_bytes("delivery/served");
    ringkv_writer *zone, *neighbor;
    ringkv_future *future, *scan;
    size_t count;
    CHECK(ringkv_open_writer(client, "delivery", NULL, &zone) == RINGKV_OK && ringkv_open_writer(client, "neighbor", NULL, &neighbor) == RINGKV_OK);
    CHECK(RUN(ringkv_put, zone, lost_key, to_bytes("old")) == RINGKV_OK && RUN(ringkv_put, zone, served_key, to_bytes("old")) == RINGKV_OK);
    CHECK(RUN(ringkv_acquire, neighbor, lost_key, 1) == RINGKV_OK && RUN(ringkv_put, neighbor, lost_key, to_bytes("new")) == RINGKV_OK);
    CHECK(RUN(ringkv_adopt, zone, to_bytes("neighbor"), ringkv_get_epoch(neighbor)) == RINGKV_OK);
    CHECK(RUN(ringkv_put, zone, lost_key, to_bytes("old")) == RINGKV_NOT_OWNER);

    CHECK(ringkv_load_own_keys(zone, to_bytes("delivery/"), &scan) == RINGKV_OK && ringkv_wait(scan, -1) == RINGKV_OK);
    CHECK(RUN(ringkv_put, zone, lost_key, to_bytes("old")) == RINGKV_NOT_OWNER && RUN(ringkv_put, zone, served_key, to_bytes("gift")) == RINGKV_OK);
    const ringkv_item *items = ringkv_get_result(scan, &count);
    CHECK(count == 2 && is_equal(items[0].value, "new") && is_equal(items[1].value, "old"));
    CHECK(RUN(ringkv_put, zone, lost_key, items[0].value) == RINGKV_OK && RUN(ringkv_put, zone, served_key, items[1].value) == RINGKV_NOT_OWNER);
    ringkv_free_future(scan);
    (void)ringkv_close_writer(zone);
    (void)ringkv_close_writer(neighbor);
}

static void test_expiry(void) {
    const ringkv_bytes value = to_bytes("1"), lasting_key = to_bytes("lasting");
    ringkv_writer *leased;
    CHECK(RUN(ringkv_put_with_options, writer, lasting_key, value, (ringkv_put_options){0, 1}) == RINGKV_INVALID && RUN(ringkv_flush, writer) == RINGKV_OK);
    CHECK(RUN(ringkv_put_with_options, writer, lasting_key, value, (ringkv_put_options){3600000, 0}) == RINGKV_OK);
    CHECK(ringkv_fetch_ttl(client, lasting_key, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
    CHECK(ringkv_get_ttl(future) > INT64_C(3000000000000) && ringkv_get_ttl(future) < INT64_C(3700000000000));
    ringkv_free_future(future);

    CHECK(ringkv_open_writer(client, "present", &(ringkv_writer_options){0, 60000}, &leased) == RINGKV_OK);
    CHECK(RUN(ringkv_put_with_options, leased, to_bytes("c/prefix/presence"), value, (ringkv_put_options){0, 1}) == RINGKV_OK);
    CHECK(RUN(ringkv_put_with_options, writer, to_bytes("c/prefix/listing"), value, (ringkv_put_options){1, 0}) == RINGKV_OK);
    while (!has_value("c/prefix/listing", NULL)) usleep(1000);
    CHECK(has_value("c/prefix/presence", "1") && ringkv_close_writer(leased) == RINGKV_OK);
    while (!has_value("c/prefix/presence", NULL)) usleep(1000);
}

static int64_t fetch_ttl_seconds(ringkv_bytes key) {
    CHECK(ringkv_fetch_ttl(client, key, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
    const int64_t nanoseconds = ringkv_get_ttl(future);
    ringkv_free_future(future);
    return nanoseconds / 1000000000;
}

static void test_release_deadline(void) {
    const ringkv_bytes keys[] = {to_bytes("{r}kept"), to_bytes("{r}replaced")}, value = to_bytes("1");
    const ringkv_put_options hour = {3600000, 0}, day = {86400000, 0};
    CHECK(RUN(ringkv_put, writer, keys[0], value) == RINGKV_OK && RUN(ringkv_release_with_options, writer, keys[0], NULL, hour) == RINGKV_OK);
    CHECK(RUN(ringkv_release_with_options, writer, keys[1], &value, hour) == RINGKV_OK);
    for (int index = 0; index < 2; index++) CHECK(llabs(fetch_ttl_seconds(keys[index]) - 3600) < 600);
    const ringkv_write writes[] = {{RINGKV_RELEASE_KEEP_VALUE, keys[0], value, day}, {RINGKV_RELEASE, keys[1], value, day}};
    CHECK(RUN(ringkv_acquire_group, writer, keys, 2, 0) == RINGKV_OK && RUN(ringkv_commit, writer, writes, 2) == RINGKV_OK);
    for (int index = 0; index < 2; index++) CHECK(llabs(fetch_ttl_seconds(keys[index]) - 86400) < 6000);
}

/* An idle writer learns of its fence, and its future outlives it. */
static void test_done(const char *addresses) {
    ringkv_client *other = connect_client(addresses);
    ringkv_writer *idle, *successor;
    ringkv_future *done;
    CHECK(ringkv_open_writer(client, "idle", NULL, &idle) == RINGKV_OK && ringkv_get_done_future(idle, &done) == RINGKV_OK);
    CHECK(ringkv_get_writer_error(idle) == RINGKV_OK && ringkv_wait(done, 0) == RINGKV_PENDING);
    CHECK(ringkv_open_writer(other, "idle", NULL, &successor) == RINGKV_OK && finish_operation(RINGKV_OK, &done) == RINGKV_FENCED);
    CHECK(ringkv_get_writer_error(idle) == RINGKV_FENCED && strstr(ringkv_get_last_error(), "idle") != NULL);
    ringkv_close_writer(idle);
    CHECK(ringkv_get_done_future(successor, &done) == RINGKV_OK && ringkv_close_writer(successor) == RINGKV_OK && ringkv_wait(done, 0) == RINGKV_CLOSED);
    ringkv_free_future(done);
    CHECK(ringkv_close(other) == RINGKV_OK && ringkv_get_writer_error(NULL) == RINGKV_INVALID);
}

static void test_conditions(void) {
    const ringkv_bytes key = to_bytes("c/prefix/{if}a"), other_key = to_bytes("c/prefix/{if}b"), first = to_bytes("1"), second = to_bytes("2");
    const ringkv_put_options none = {0, 0};
    CHECK(ringkv_put_if(writer, key, first, none, 3, NULL) == RINGKV_INVALID);
    CHECK(RUN(ringkv_put_if, writer, key, first, none, RINGKV_IF_EXISTS) == RINGKV_NOT_FOUND && RUN(ringkv_delete_if_exists, writer, key) == RINGKV_NOT_FOUND);
    CHECK(RUN(ringkv_put_if, writer, key, first, none, RINGKV_IF_ABSENT) == RINGKV_OK && RUN(ringkv_put_if, writer, key, second, none, RINGKV_IF_ABSENT) == RINGKV_EXISTS);
    ringkv_write writes[] = {{.kind = RINGKV_PUT_IF_EXISTS, .key = key, .value = second}, {.kind = RINGKV_DELETE_IF_EXISTS, .key = other_key}};
    CHECK(RUN(ringkv_commit, writer, writes, 2) == RINGKV_NOT_FOUND && has_value("c/prefix/{if}a", "1"));
    writes[1] = (ringkv_write){.kind = RINGKV_PUT_IF_ABSENT, .key = other_key, .value = first};
    CHECK(RUN(ringkv_commit, writer, writes, 2) == RINGKV_OK && has_value("c/prefix/{if}a", "2") && has_value("c/prefix/{if}b", "1"));
    CHECK(RUN(ringkv_commit, writer, writes, 2) == RINGKV_EXISTS && RUN(ringkv_delete_if_exists, writer, key) == RINGKV_OK);
    CHECK(RUN(ringkv_commit, writer, writes, 1) == RINGKV_NOT_FOUND && RUN(ringkv_flush, writer) == RINGKV_OK);
}

static void test_commits(void) {
    const ringkv_bytes keys[] = {to_bytes("c/prefix/{t}a"), to_bytes("c/prefix/{t}b"), to_bytes("c/prefix/{t}c")};
    ringkv_write writes[] = {{.key = keys[0], .value = to_bytes("1")}, {.key = keys[1], .value = to_bytes("2")}, {.key = to_bytes("c/prefix/untagged")}};
    CHECK(RUN(ringkv_commit, writer, writes, 3) == RINGKV_INVALID && RUN(ringkv_flush, writer) == RINGKV_OK && has_value("c/prefix/{t}a", NULL));
    writes[2].key = keys[2];
    CHECK(RUN(ringkv_commit, writer, writes, 3) == RINGKV_OK && has_value("c/prefix/{t}b", "2") && has_value("c/prefix/{t}c", ""));
    writes[0].kind = RINGKV_DELETE;
    writes[1].kind = RINGKV_RELEASE_KEEP_VALUE;
    writes[2].kind = 9;
    CHECK(ringkv_commit(writer, writes, 3, NULL) == RINGKV_INVALID);
    writes[2] = (ringkv_write){.kind = RINGKV_RELEASE, .key = keys[2], .value = to_bytes("3")};
    CHECK(RUN(ringkv_commit, writer, writes, 3) == RINGKV_OK && has_value("c/prefix/{t}b", "2") && item.owner.length == 0);
    size_t count;
    CHECK(ringkv_acquire_group(writer, keys, 3, 0, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
    const ringkv_item *items = ringkv_get_result(future, &count);
    CHECK(count == 3 && !items[0].is_found && is_equal(items[1].value, "2") && is_equal(items[2].value, "3"));
    ringkv_free_future(future);
    CHECK(RUN(ringkv_commit, writer, NULL, 0) == RINGKV_OK && RUN(ringkv_acquire_group, writer, NULL, 0, 0) == RINGKV_OK);
}

#ifndef _WIN32
/* Reads under a filter that kills the process at this thread's first system call, other than exit. */
static void *read_without_system_calls(void *is_done) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
    };
    struct sock_fprog program = {sizeof filter / sizeof filter[0], filter};
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
    const ringkv_bytes keys[] = {to_bytes("c/prefix/new"), to_bytes("c/prefix/absent"), to_bytes("unwatched")};
    ringkv_item items[3];
    do {
        ringkv_end_tick(reader);
        CHECK(ringkv_get_many(reader, keys, 3, items) == RINGKV_NOT_WATCHED && ringkv_get(reader, keys[0], items) == RINGKV_OK && ringkv_get_lag(view) > 0);
    } while (!is_equal(items[0].value, "last"));
    __atomic_store_n((int *)is_done, 1, __ATOMIC_SEQ_CST);
    syscall(SYS_exit, 0);
    return NULL;
}

static void test_system_calls(void) {
    pthread_t thread;
    int is_done = 0;
    CHECK(pthread_create(&thread, NULL, read_without_system_calls, &is_done) == 0);
    for (int round = 0; round < 100; round++) CHECK(RUN(ringkv_put, writer, to_bytes("c/prefix/new"), to_bytes(round < 99 ? "next" : "last")) == RINGKV_OK);
    CHECK(pthread_join(thread, NULL) == 0 && is_done);
}

/* A signal that the host blocks after the library is loaded must stay pending. */
static void test_signals_and_fork(void) {
    sigset_t signals;
    int number, status;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    CHECK(pthread_sigmask(SIG_BLOCK, &signals, NULL) == 0 && kill(getpid(), SIGTERM) == 0);
    CHECK(RUN(ringkv_flush, writer) == RINGKV_OK && sigwait(&signals, &number) == 0);

    pid_t child = fork();
    if (child == 0) _exit(RUN(ringkv_flush, writer) != RINGKV_CLOSED || !has_value("c/prefix/old", "1"));
    CHECK(waitpid(child, &status, 0) == child && status == 0);
}
#endif

static void test_eviction(void) {
    static char value[50000];
    const ringkv_bytes large_value = {value, sizeof value}, prefix = to_bytes("c/evicted/"), key = to_bytes("c/evicted/key");
    ringkv_view *limited;
    ringkv_reader *limited_reader;
    ringkv_item read;
    CHECK(ringkv_open_view(client, 10000, &limited) == RINGKV_OK && ringkv_open_reader(limited, &limited_reader) == RINGKV_OK);
    CHECK(RUN(ringkv_watch_prefix, limited, prefix) == RINGKV_OK && RUN(ringkv_put, writer, key, large_value) == RINGKV_OK);
    for (ringkv_status status; (status = ringkv_get(limited_reader, key, &read)) != RINGKV_NOT_WATCHED; ringkv_end_tick(limited_reader)) CHECK(status == RINGKV_OK && read.is_found);
    CHECK(ringkv_get(limited_reader, to_bytes("c/evicted/absent"), &read) == RINGKV_NOT_WATCHED);
    while (ringkv_get_lag(limited) != INT64_MAX) usleep(1000);
    CHECK(RUN(ringkv_put, writer, key, to_bytes("small")) == RINGKV_OK && RUN(ringkv_watch_prefix, limited, prefix) == RINGKV_OK);
    CHECK(ringkv_get_lag(limited) == INT64_MAX && RUN(ringkv_unwatch_prefix, limited, prefix) == RINGKV_OK && ringkv_get_lag(limited) < INT64_MAX);
    CHECK(ringkv_get(limited_reader, key, &read) == RINGKV_OK && is_equal(read.value, "small"));
    CHECK(ringkv_get(limited_reader, to_bytes("c/evicted/absent"), &read) == RINGKV_OK && !read.is_found);
    ringkv_close_reader(limited_reader);
    ringkv_close_view(limited);
}

static void test_close(void) {
    CHECK(ringkv_put(writer, to_bytes("c/prefix/new"), to_bytes("flushed by close"), NULL) == RINGKV_OK && ringkv_close(client) == RINGKV_OK);
    CHECK(has_value("c/prefix/new", "flushed by close"));
    const int64_t lag = item.lag_nanoseconds;
    usleep(20000);
    CHECK(has_value("c/prefix/new", "flushed by close") && item.lag_nanoseconds >= lag + 20000000);
    CHECK(RUN(ringkv_watch_prefix, view, to_bytes("more")) == RINGKV_CLOSED);
    CHECK(ringkv_put(writer, to_bytes("c/key"), to_bytes("refused"), NULL) == RINGKV_OK && ringkv_close_writer(writer) == RINGKV_CLOSED);
    const ringkv_item held = item;
    ringkv_close_view(view);
    CHECK(ringkv_get(reader, to_bytes("c/prefix/new"), &item) == RINGKV_NOT_WATCHED && is_equal(held.value, "flushed by close"));
    ringkv_close_reader(reader);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    client = connect_client(arguments[1]);
    CHECK(ringkv_open_writer(client, "c", NULL, &writer) == RINGKV_OK);
    CHECK(ringkv_open_view(client, 0, &view) == RINGKV_OK && ringkv_open_reader(view, &reader) == RINGKV_OK);
    test_bad_input(arguments[1]);
    test_reads();
    test_prefixes();
    test_tick(arguments[1]);
    test_ownership();
    test_flush();
    test_observed_failures();
    test_completion_queue();
    test_abandoned_poll();
    test_longest_ttl();
    test_null_handles();
    test_takeover();
    test_scan_delivery();
    test_expiry();
    test_release_deadline();
    test_done(arguments[1]);
    test_commits();
    test_conditions();
    test_eviction();
#ifndef _WIN32
    test_system_calls();
    test_signals_and_fork();
#endif
    test_close();
}
