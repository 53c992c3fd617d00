/* Uses scans, conditional writes and messages. */
#include "check.h"

static ringkv_future *future;
#define RUN(call) finish_operation(call, &future)

/* Waits for future, which must end with status and have count items, and returns them. */
static const ringkv_item *get_items(ringkv_status started, ringkv_status status, size_t count) {
    size_t actual_count;
    CHECK(started == RINGKV_OK && ringkv_wait(future, -1) == status);
    const ringkv_item *items = ringkv_get_result(future, &actual_count);
    CHECK(actual_count == count);
    return items;
}

/* The message is valid until *owner is freed. */
static ringkv_message receive_message(ringkv_writer *writer, ringkv_future **owner) {
    for (;; usleep(1000)) {
        size_t count;
        CHECK(ringkv_take_messages(writer, owner) == RINGKV_OK);
        const ringkv_message *messages = ringkv_get_messages(*owner, &count);
        CHECK(count <= 1);
        if (count == 1) return messages[0];
        ringkv_free_future(*owner);
    }
}

static void subscribe(ringkv_writer *writer, ringkv_bytes address) {
    CHECK(RUN(ringkv_acquire(writer, address, 0, &future)) == RINGKV_OK && RUN(ringkv_subscribe(writer, address, &future)) == RINGKV_OK);
}

/* Replaces the value that has the version of item, or deletes it if value is NULL. A recovery may have saved current again, under a later version. */
static void require_swap(ringkv_client *client, ringkv_bytes key, ringkv_item item, const char *current, const char *value) {
    for (;;) {
        CHECK((value ? ringkv_compare_and_swap(client, key, item.generation, item.counter, to_bytes(value), RINGKV_KEEP_TTL, &future)
                     : ringkv_compare_and_delete(client, key, item.generation, item.counter, &future)) == RINGKV_OK);
        ringkv_status status = ringkv_wait(future, -1);
        if (status == RINGKV_OK) {
            ringkv_free_future(future);
            return;
        }
        uint64_t expected_generation = item.generation;
        item = *get_items(RINGKV_OK, RINGKV_CONFLICT, 1);
        CHECK(item.generation > expected_generation && is_equal(item.value, current));
        ringkv_free_future(future);
    }
}

static void test_conditional_writes_and_scans(ringkv_client *client) {
    ringkv_bytes key = to_bytes("name/b");
    CHECK(RUN(ringkv_create(client, to_bytes("name/a"), to_bytes("a"), 0, &future)) == RINGKV_OK);
    CHECK(RUN(ringkv_create(client, to_bytes("name/c"), to_bytes("c"), 0, &future)) == RINGKV_OK);
    CHECK(RUN(ringkv_create(client, key, to_bytes("alice"), 3600000, &future)) == RINGKV_OK);
    ringkv_item item = *get_items(ringkv_create(client, key, to_bytes("bob"), 0, &future), RINGKV_EXISTS, 1);
    CHECK(is_equal(item.value, "alice"));
    ringkv_free_future(future);
    require_swap(client, key, item, "alice", "carol");
    get_items(ringkv_fetch_ttl(client, key, &future), RINGKV_OK, 1);
    CHECK(ringkv_get_ttl(future) > 0);
    ringkv_free_future(future);

    ringkv_scan_options options = {to_bytes("name/c"), 1, 1, 0};
    CHECK(is_equal(get_items(ringkv_scan(client, to_bytes("name/"), &options, &future), RINGKV_OK, 1)->value, "carol"));
    ringkv_free_future(future);
    item = *get_items(ringkv_compare_and_delete(client, key, item.generation, item.counter, &future), RINGKV_CONFLICT, 1);
    ringkv_free_future(future);
    require_swap(client, key, item, "carol", NULL);
    get_items(ringkv_scan(client, to_bytes("name/"), NULL, &future), RINGKV_OK, 2);
    ringkv_free_future(future);
}

static void test_messages(ringkv_client *client) {
    static char large[(4 << 20) + 1];
    ringkv_bytes alice = to_bytes("{alice}"), bob = to_bytes("{bob}"), too_large = {large, sizeof large};
    ringkv_send_options options = {60000, 0, 1};
    ringkv_future *call, *taken;
    ringkv_writer *zone;
    CHECK(ringkv_open_writer(client, "zone", NULL, &zone) == RINGKV_OK);
    CHECK(RUN(ringkv_send(client, bob, to_bytes("order"), to_bytes("sword"), &options, &future)) == RINGKV_OK);
    CHECK(RUN(ringkv_send(client, bob, to_bytes("other"), to_bytes("shield"), &options, &future)) == RINGKV_INBOX_FULL);
    CHECK(ringkv_call(client, bob, to_bytes("order"), to_bytes("duplicate"), NULL, &call) == RINGKV_OK);
    subscribe(zone, bob);
    ringkv_message message = receive_message(zone, &taken);
    CHECK(is_equal(message.address, "{bob}") && is_equal(message.id, "order") && is_equal(message.body, "sword"));

    /* A commit that the library refuses at once blocks its keys too. */
    ringkv_write writes[] = {{RINGKV_PUT, bob, too_large, {0, 0}}, {RINGKV_ACK, message.token, to_bytes("thanks"), {0, 0}}, {RINGKV_SEND, alice, to_bytes("gold"), {0, 0}}};
    CHECK(ringkv_commit(zone, writes, 3, &future) == RINGKV_TOO_LARGE);
    CHECK(RUN(ringkv_put(zone, bob, message.body, &future)) == RINGKV_NOT_OWNER);
    ringkv_free_future(taken);
    subscribe(zone, bob);
    message = receive_message(zone, &taken);
    writes[0].value = message.body, writes[1].key = message.token;
    CHECK(RUN(ringkv_commit(zone, writes, 3, &future)) == RINGKV_OK);
    CHECK(RUN(ringkv_commit(zone, writes, 3, &future)) == RINGKV_NOT_FOUND);
    ringkv_free_future(taken);
    future = call;
    CHECK(is_equal(get_items(RINGKV_OK, RINGKV_OK, 1)->value, "thanks"));
    ringkv_free_future(future);

    subscribe(zone, alice);
    CHECK(is_equal(receive_message(zone, &taken).body, "gold"));
    ringkv_free_future(taken);
    CHECK(ringkv_unsubscribe(zone, alice) == RINGKV_OK && ringkv_take_messages(zone, NULL) == RINGKV_INVALID);
    CHECK(ringkv_close_writer(zone) == RINGKV_OK);
}

static void test_subscription_order(ringkv_client *client) {
    ringkv_writer *zone;
    ringkv_future *subscription, *taken;
    char text[32];
    CHECK(ringkv_open_writer(client, "ordered", NULL, &zone) == RINGKV_OK);
    for (int index = 0; index < 21; index++) {
        snprintf(text, sizeof text, "{ordered-%d}", index);
        ringkv_bytes address = to_bytes(text);
        CHECK(ringkv_put(zone, address, address, NULL) == RINGKV_OK && ringkv_subscribe(zone, address, &subscription) == RINGKV_OK);
        if (index < 20) CHECK((index % 2 ? ringkv_release(zone, address, NULL, NULL) : ringkv_unsubscribe(zone, address)) == RINGKV_OK);
        CHECK(finish_operation(RINGKV_OK, &subscription) == RINGKV_OK && RUN(ringkv_send(client, address, address, address, NULL, &future)) == RINGKV_OK);
    }
    CHECK(is_equal(receive_message(zone, &taken).address, "{ordered-20}"));
    ringkv_free_future(taken);
    CHECK(ringkv_close_writer(zone) == RINGKV_OK);
}

static void test_close_waits_for_writes(ringkv_client *observer, const char *addresses) {
    ringkv_bytes keys[] = {to_bytes("inbox/{closing}/send"), to_bytes("inbox/{closing}/call"), to_bytes("closing")};
    ringkv_client *client = connect_client(addresses);
    CHECK(ringkv_send(client, to_bytes("{closing}"), to_bytes("send"), keys[0], NULL, NULL) == RINGKV_OK);
    CHECK(ringkv_call(client, to_bytes("{closing}"), to_bytes("call"), keys[1], NULL, NULL) == RINGKV_OK);
    CHECK(ringkv_create(client, keys[2], to_bytes("first"), 0, NULL) == RINGKV_OK);
    CHECK(ringkv_close(client) == RINGKV_OK);
    for (int index = 0; index < 3; index++) CHECK(RUN(ringkv_create(observer, keys[index], keys[index], 0, &future)) == RINGKV_EXISTS);

    /* The second call fails, and nobody has seen that. */
    client = connect_client(addresses);
    CHECK(ringkv_create(client, to_bytes("twice"), to_bytes("first"), 0, NULL) == RINGKV_OK && ringkv_create(client, to_bytes("twice"), to_bytes("second"), 0, NULL) == RINGKV_OK);
    CHECK(ringkv_close(client) == RINGKV_EXISTS);
    CHECK(is_equal(get_items(ringkv_create(observer, to_bytes("twice"), keys[0], 0, &future), RINGKV_EXISTS, 1)->value, "first"));
    ringkv_free_future(future);
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    ringkv_client *client = connect_client(arguments[1]);
    test_conditional_writes_and_scans(client);
    test_messages(client);
    test_subscription_order(client);
    test_close_waits_for_writes(client, arguments[1]);
    CHECK(ringkv_close(client) == RINGKV_OK);
    return 0;
}
