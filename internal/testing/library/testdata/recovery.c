/* Reopens a writer that a recovery has ended. The end of the input means that the cluster has resumed. */
#include "check.h"

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    ringkv_client *client = connect_client(arguments[1]);
    ringkv_writer *replaced, *writer, *reopened;
    ringkv_writer_watch *watch;
    ringkv_future *future;
    CHECK(ringkv_open_writer(client, "zone", NULL, &replaced) == RINGKV_OK && ringkv_open_writer(client, "zone", NULL, &writer) == RINGKV_OK);
    CHECK(finish_operation(ringkv_get_done_future(replaced, &future), &future) == RINGKV_FENCED);
    CHECK(!ringkv_is_writer_recovered(replaced) && !ringkv_is_writer_recovered(writer) && !ringkv_is_writer_recovered(NULL));
    CHECK(puts("opened") >= 0 && fflush(stdout) == 0 && getchar() == EOF);

    CHECK(finish_operation(ringkv_get_done_future(writer, &future), &future) == RINGKV_FENCED && ringkv_is_writer_recovered(writer));
    CHECK(ringkv_open_writer_watch(client, to_bytes("zone"), &watch) == RINGKV_OK);
    CHECK(ringkv_poll_writers(watch, &future) == RINGKV_OK && ringkv_wait(future, -1) == RINGKV_OK);
    size_t count;
    const ringkv_writer_event *events = ringkv_get_writer_events(future, &count);
    CHECK(count == 1 && events->state == RINGKV_WRITER_RECOVERED);

    ringkv_writer_options options = {0};
    options.if_epoch = ringkv_get_epoch(writer);
    CHECK(ringkv_open_writer(client, "zone", &options, &reopened) == RINGKV_OK && !ringkv_is_writer_recovered(reopened));
    CHECK(finish_operation(ringkv_put(reopened, to_bytes("key"), to_bytes("value"), &future), &future) == RINGKV_OK);
    return 0;
}
