"""Runs each line of commands with redis-py at its defaults. See scriptClient in redis_client.go."""

import json
import sys

import redis

client = redis.Redis(unix_socket_path=sys.argv[1])


def run_commands(commands):
    if len(commands) == 1:
        return client.execute_command(*commands[0])
    with client.pipeline() as transaction:
        barrier = transaction.immediate_execute_command("RKV.BARRIER")
        for command in commands:
            transaction.execute_command(*command)
        transaction.execute_command("RKV.AFTER", barrier)
        transaction.execute()
    return None


for line in sys.stdin:
    try:
        response = {"Reply": run_commands(json.loads(line))}
    except redis.RedisError as error:
        response = {"Error": str(error)}
    print(json.dumps(response, default=bytes.decode), flush=True)
