/* Loads a writer's keys while some ranges are late, and then while they have no quorum. It waits for input before each load. */
#include "check.h"

#define KEY_COUNT 200

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    ringkv_config config = {arguments[1], NULL, 0, 5000, 0};
    ringkv_client *client;
    ringkv_writer *writer;
    ringkv_future *future;
    CHECK(ringkv_connect(&config, &client) == RINGKV_OK && ringkv_open_writer(client, "outage", NULL, &writer) == RINGKV_OK);
    for (int index = 0; index < KEY_COUNT; index++) {
        char key[32];
        sprintf(key, "player/%03d", index);
        CHECK(finish_operation(ringkv_put(writer, to_bytes(key), to_bytes(key), &future), &future) == RINGKV_OK);
    }
    CHECK(puts("saved") >= 0 && fflush(stdout) == 0 && getchar() == '\n');
    size_t count;
    CHECK(ringkv_load_own_keys(writer, to_bytes("player/"), &future) == RINGKV_OK && ringkv_wait(future, -1) != RINGKV_PENDING);
    const ringkv_item *items = ringkv_get_result(future, &count);
    for (size_t index = 1; index < count; index++) CHECK(memcmp(items[index - 1].key.data, items[index].key.data, items->key.length) < 0);
    CHECK(count > 0 && puts("loaded") >= 0 && fflush(stdout) == 0 && getchar() == EOF);
    CHECK(ringkv_load_own_keys(writer, to_bytes("player/"), &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_UNAVAILABLE);
    items = ringkv_get_result(future, &count);
    CHECK(count > 0 && count < KEY_COUNT && memcmp(items->key.data, items->value.data, items->key.length) == 0);
    return 0;
}
