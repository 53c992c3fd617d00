// A zone server's tick through the ringkv agent, with hiredis. See README.md.
#define _POSIX_C_SOURCE 200809L

#include <hiredis/hiredis.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { TICK_COUNT = 20, TICK_NANOSECONDS = 50 * 1000 * 1000 };

static const char *const player_key = "player/7";

// Returns the next reply, which the caller frees. Exits on any error.
static redisReply *read_reply(redisContext *agent) {
    void *received = NULL;
    if (redisGetReply(agent, &received) != REDIS_OK) {
        fprintf(stderr, "connection failed: %s\n", agent->errstr);
        exit(EXIT_FAILURE);
    }
    redisReply *reply = received;
    if (reply->type == REDIS_REPLY_ERROR) {
        fprintf(stderr, "command failed: %s\n", reply->str);
        exit(EXIT_FAILURE);
    }
    return reply;
}

static redisReply *run_command(redisContext *agent, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    redisvAppendCommand(agent, format, arguments);
    va_end(arguments);
    return read_reply(agent);
}

// Sends one tick's commands in one round trip. None waits for the cluster.
static void run_tick(redisContext *agent, long position) {
    redisAppendCommand(agent, "RKV.SETASYNC %s %ld", player_key, position);
    redisAppendCommand(agent, "RKV.GET guild/7");
    redisAppendCommand(agent, "RKV.CHANGES");
    freeReplyObject(read_reply(agent));

    redisReply *guild = read_reply(agent);  // [value or nil, version, lag]
    printf("position %ld, guild version %s, lag %lld us\n", position, guild->element[1]->str, guild->element[2]->integer);
    freeReplyObject(guild);

    redisReply *changes = read_reply(agent);
    for (size_t index = 0; index < changes->elements; index++) {
        redisReply **change = changes->element[index]->element;  // [key, value or nil, version, lag]
        printf("  %s = %s\n", change[0]->str, change[1]->type == REDIS_REPLY_NIL ? "(deleted)" : change[1]->str);
    }
    freeReplyObject(changes);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 2) {
        fprintf(stderr, "usage: %s SOCKET_PATH\n", arguments[0]);
        return EXIT_FAILURE;
    }
    redisContext *agent = redisConnectUnix(arguments[1]);
    if (agent == NULL || agent->err != 0) {
        fprintf(stderr, "connect to %s: %s\n", arguments[1], agent == NULL ? "out of memory" : agent->errstr);
        return EXIT_FAILURE;
    }
    freeReplyObject(run_command(agent, "RKV.OPEN zone-c"));
    freeReplyObject(run_command(agent, "RKV.WATCH market/"));
    freeReplyObject(run_command(agent, "GET guild/7"));  // The first read loads the key.

    redisReply *player = run_command(agent, "RKV.ACQUIRE %s", player_key);
    long position = player->element[0]->type == REDIS_REPLY_NIL ? 0 : strtol(player->element[0]->str, NULL, 10);
    freeReplyObject(player);

    redisReply *mark = run_command(agent, "RKV.MARK");
    for (int tick = 0; tick < TICK_COUNT; tick++) {
        run_tick(agent, ++position);
        nanosleep(&(struct timespec){.tv_nsec = TICK_NANOSECONDS}, NULL);
    }

    freeReplyObject(run_command(agent, "RKV.FLUSH %s", mark->str));  // Confirms the writes since the mark.
    freeReplyObject(mark);
    freeReplyObject(run_command(agent, "RKV.RELEASE %s %ld", player_key, position));
    redisFree(agent);
    return EXIT_SUCCESS;
}
