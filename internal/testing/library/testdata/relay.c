/* Saves a key through the relays in argument 1, and is refused by them as a client of nodes. */
#include "check.h"

int main(int count, char **arguments) {
    CHECK(count == 2);
    ringkv_config config = {0};
    ringkv_client *client;
    ringkv_writer *writer;
    ringkv_future *future;
    ringkv_put_options options = {0};
    config.addresses = arguments[1];
    config.timeout_milliseconds = 60000;
    CHECK(ringkv_connect_to_relays(&config, NULL, &client) == RINGKV_OK);
    CHECK(ringkv_open_writer(client, "c", NULL, &writer) == RINGKV_OK);
    CHECK(finish_operation(ringkv_put_if(writer, to_bytes("key"), to_bytes("from C"), options, RINGKV_IF_ABSENT, &future), &future) == RINGKV_OK);
    CHECK(ringkv_close_writer(writer) == RINGKV_OK && ringkv_close(client) == RINGKV_OK);
    config.timeout_milliseconds = 200;
    CHECK(ringkv_connect(&config, &client) == RINGKV_UNAVAILABLE);
    return 0;
}
