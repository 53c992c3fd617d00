/* Runs a game loop that polls one client, in a rack, while another watches its key. Then stalls for longer than two leases. */
#include "check.h"

static const int64_t tick_nanoseconds = 10000000;

static int has_value(ringkv_reader *reader, const char *value) {
    ringkv_item item;
    CHECK(ringkv_get(reader, to_bytes("tick"), &item) == RINGKV_OK);
    int is_expected = item.is_found && is_equal(item.value, value);
    ringkv_end_tick(reader);
    return is_expected;
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    ringkv_config config = {arguments[1], NULL, 0, 60000, 0};
    ringkv_writer_options options = {0, 2000};
    ringkv_client *zone, *observer = connect_client(arguments[1]);
    ringkv_writer *writer;
    ringkv_view *view;
    ringkv_reader *reader;
    ringkv_future *future;
    ringkv_bytes key = to_bytes("tick");
    CHECK(ringkv_connect_in_rack(&config, "a", &zone) == RINGKV_OK);
    CHECK(ringkv_open_writer(zone, "zone", &options, &writer) == RINGKV_OK);
    CHECK(ringkv_open_view(observer, 0, &view) == RINGKV_OK && ringkv_open_reader(view, &reader) == RINGKV_OK);
    CHECK(finish_operation(ringkv_watch(view, &key, 1, &future), &future) == RINGKV_OK);
    CHECK(ringkv_poll(zone, -1) == RINGKV_INVALID && ringkv_poll(NULL, 0) == RINGKV_INVALID);

    CHECK(ringkv_poll(zone, tick_nanoseconds) == RINGKV_OK);
    CHECK(ringkv_put(writer, key, to_bytes("polled"), &future) == RINGKV_OK);
    while (ringkv_wait(future, 0) == RINGKV_PENDING || !has_value(reader, "polled")) {
        CHECK(ringkv_poll(zone, tick_nanoseconds) == RINGKV_OK && ringkv_poll(observer, tick_nanoseconds) == RINGKV_OK);
        usleep(tick_nanoseconds / 1000);
    }
    CHECK(finish_operation(RINGKV_OK, &future) == RINGKV_OK);

    CHECK(ringkv_poll(zone, tick_nanoseconds) == RINGKV_OK);
    CHECK(ringkv_put(writer, key, to_bytes("stalled"), NULL) == RINGKV_OK);
    sleep(5);
    while (!has_value(reader, "stalled")) usleep(1000);
    CHECK(finish_operation(ringkv_release(writer, key, NULL, &future), &future) == RINGKV_OK);
    CHECK(ringkv_close_writer(writer) == RINGKV_OK && ringkv_close(zone) == RINGKV_OK && ringkv_close(observer) == RINGKV_OK);
    return 0;
}
