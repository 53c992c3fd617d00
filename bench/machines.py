#!/usr/bin/env python3
"""Measures where the machines of a run spend their time. README.md, "Many machines", has the usage."""

import argparse
import collections
import concurrent.futures
import glob
import gzip
import json
import os
import socket
import socketserver
import statistics
import time
import urllib.request

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SERVER_ROLES = ["node", "relay"]


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


def read_machine_counters():
    ticks = read_text("/proc/stat").split()[1:]
    counters = {"cpu." + state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    names, values = [line.split() for line in read_text("/proc/net/snmp").splitlines() if line.startswith("Tcp:")]
    counters.update({"tcp." + name: int(value) for name, value in zip(names, values) if name.endswith("Segs")})
    return counters


def read_process_counters():
    """Returns the CPU seconds of each process, by its ID and then by ROLE.user and ROLE.system."""
    processes = {}
    for directory in glob.glob("/proc/[0-9]*"):
        try:
            arguments = read_text(directory + "/cmdline").split("\0")
            fields = read_text(directory + "/stat").rpartition(")")[2].split()
        except OSError:
            continue
        role = arguments[1] if "ringkv" in arguments[0] and arguments[1] in SERVER_ROLES + ["load"] else "other"
        role = "node" if "valkey-server" in arguments[0] else role
        processes[directory] = {role + ".user": int(fields[11]) / TICKS_PER_SECOND, role + ".system": int(fields[12]) / TICKS_PER_SECOND}
    return processes


def fetch_metrics(address):
    try:
        lines = urllib.request.urlopen(f"http://{address}/metrics", timeout=0.8).read().decode().splitlines()
    except OSError:
        return {}
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line.startswith(("ringkv_", "process_resident")))}


def record_samples(arguments):
    """Appends one line each second: the increase of each counter, and under "gauge." the value of each gauge."""
    previous = {}
    with concurrent.futures.ThreadPoolExecutor() as pool, gzip.open(arguments.output, "wt") as output:
        while True:
            time.sleep(1 - time.time() % 1)
            sample, second = collections.Counter(), int(time.time())
            sources = {"machine": read_machine_counters(), **read_process_counters()}
            sources.update(zip(arguments.addresses, pool.map(fetch_metrics, arguments.addresses)))
            for source, values in sources.items():
                for name, value in values.items():
                    if source in arguments.addresses and not name.endswith(("_total", "_sum", "_count", "}")):
                        sample["gauge." + name] = max(sample["gauge." + name], value)
                    else:
                        sample[name] += max(0, value - previous.get(source, values).get(name, value))
                previous[source] = values or previous.get(source, {})
            print(json.dumps([second, {name: float(f"{value:.4g}") for name, value in sample.items() if value}]), file=output, flush=True)


def load_samples(path):
    samples = {}
    try:
        for line in gzip.open(path, "rt"):
            second, sample = json.loads(line)
            samples[second] = sample
    except EOFError:
        pass  # A killed recorder writes no gzip trailer.
    return samples


def find_quantile_milliseconds(rates, name, quantile):
    prefix = name + '_bucket{le="'
    buckets = sorted((float(key[len(prefix):-2]), rate) for key, rate in rates.items() if key.startswith(prefix))
    rank, lower_bound, lower_rate = quantile * buckets[-1][1], 0, 0
    for bound, rate in buckets:
        if rate >= rank:
            return 1000 * (lower_bound + (bound - lower_bound) * (rank - lower_rate) / (rate - lower_rate))
        lower_bound, lower_rate = bound, rate


def report_periods(arguments):
    """Prints each rate, in cores for CPU time, and each gauge's maximum: the mean, half, 90% and highest of the machines."""
    machines = {path: load_samples(path) for path in arguments.files}
    for period in arguments.period:
        start, end = (arguments.start + float(bound) for bound in period.split(":"))
        columns = collections.defaultdict(lambda: dict.fromkeys(machines, 0))
        for path, samples in machines.items():
            selected = [sample for second, sample in samples.items() if start < second - 0.5 <= end]
            for sample in selected:
                for name, value in sample.items():
                    column = columns[name]
                    column[path] = max(column[path], value) if name.startswith("gauge.") else column[path] + value / len(selected)
        print(f"period {period}: mean, half, 90%, highest")
        means = {name: statistics.fmean(column.values()) for name, column in columns.items()}
        for name, column in sorted(columns.items()):
            values = sorted(column.values())
            if name.endswith("_seconds_count"):
                quantiles = [find_quantile_milliseconds(means, name.removesuffix("_count"), quantile) for quantile in (0.5, 0.99)]
                print(f"  {name.removesuffix('_seconds_count')} p50 {quantiles[0]:.2f} ms, p99 {quantiles[1]:.2f} ms")
            if "_bucket{" not in name:
                spread = " ".join(f"{values[(len(values) * percent - 1) // 100]:.4g}" for percent in (50, 90, 100))
                print(f"  {name} {means[name]:.4g} {spread} {max(column, key=column.get)}")


class ProbeHandler(socketserver.BaseRequestHandler):
    """Answers each read that ends with a byte other than zero."""

    def handle(self):
        while data := self.request.recv(1 << 20):
            if data[-1]:
                self.request.sendall(b"\1")


def serve_probes(arguments):
    socketserver.ThreadingTCPServer(("", arguments.port), ProbeHandler).serve_forever()


def time_calls(call):
    """Repeats call for 2 s, and returns its quantiles and the machine's CPU time for one call."""
    durations, before, deadline = [], read_machine_counters(), time.monotonic() + 2
    while (start := time.monotonic()) < deadline:
        call()
        durations.append(1000 * (time.monotonic() - start))
    after, quantiles = read_machine_counters(), statistics.quantiles(durations, n=100, method="inclusive")
    cpu_seconds = sum(after["cpu." + state] - before["cpu." + state] for state in ["user", "nice", "system", "irq", "softirq"])
    return {"p50_ms": quantiles[49], "p99_ms": quantiles[98], "cpu_us": 1e6 * cpu_seconds / len(durations)}


def probe_hardware(arguments):
    with socket.create_connection((arguments.host, arguments.port)) as connection, open(arguments.file, "xb", buffering=0) as file:
        os.unlink(arguments.file)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        results = {}
        for name, data in [("exchange_1_byte", b"\1"), ("exchange_16_mib", bytes(16 << 20) + b"\1")]:
            results[name] = time_calls(lambda: (connection.sendall(data), connection.recv(1)))
        for name, data in [("sync_16_mib", os.urandom(16 << 20)), ("sync_4_kib", os.urandom(4 << 10))]:
            results[name] = time_calls(lambda: (os.pwrite(file.fileno(), data, 0), os.fdatasync(file.fileno())))
        print(json.dumps(results))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, run, options in [
        ("record", record_samples, {"output": {}, "addresses": {"nargs": "*"}}),
        ("report", report_periods, {"--start": {"type": float, "required": True}, "--period": {"action": "append", "required": True}, "files": {"nargs": "+"}}),
        ("serve", serve_probes, {"port": {"type": int}}),
        ("probe", probe_hardware, {"host": {}, "port": {"type": int}, "file": {}}),
    ]:
        command = commands.add_parser(name)
        command.set_defaults(run=run)
        for option, settings in options.items():
            command.add_argument(option, **settings)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
