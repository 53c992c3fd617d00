"""Checks redis-py's pipelines against the agent at HOST:PORT, the first argument."""
import sys

import redis

client = redis.Redis.from_url(f"redis://{sys.argv[1]}", socket_timeout=20)
assert client.pipeline(transaction=False).set("python/a", 1).set("python/b", 2).execute() == [True, True]
assert client.pipeline().get("python/a").mget("python/b", "python/c").execute() == [b"1", [b"2", None]]
assert client.pipeline().set("python/{t}/a", 1).delete("python/{t}/b").get("python/{t}/a").execute() == [True, 0, b"1"]
try:
    client.pipeline().set("python/a", 3).set("python/b", 4).execute()
except redis.ResponseError as error:
    assert "pipeline(transaction=False)" in str(error), error
else:
    raise AssertionError("a transaction over two tags succeeded")
assert client.mget("python/a", "python/b") == [b"1", b"2"]
