"""A lab whose replicas use the kernel's TCP, at an MTU of 1,500 B, through router.c.

Each replica has a network namespace of its own, and one more holds the clients, 1 ms from every replica. The lab creates
these namespaces, and changes no setting outside them.
"""

import fcntl
import json
import os
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from ctypes import CDLL
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
MONITORING_PORT = 9100
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
# Four replicas and a load generator then fit on four cores.
JVM_OPTIONS = ["-Xmx1g", "-Xms384m", "-Xmn256m", "-XX:TieredStopAtLevel=1"]


class WideAreaLab(ExitStack):
    """Hosts are numbered like the members, and the clients' host follows them. Each member has its own region."""

    def __init__(self, tierlog, member_count, round_trip_ms, log_directory=None):
        super().__init__()
        self.tierlog, self.round_trip_ms, self.log_directory = tierlog.resolve(), round_trip_ms, log_directory
        self.members = list(range(member_count))
        self.client_host = member_count
        self.namespace_holders = []

    def __enter__(self):
        try:
            self.root = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="tierlog-")))
            self.start_network()
            self.start_replicas()
        except BaseException:
            self.close()
            raise
        return self

    def start_process(self, command, **options):
        process = self.enter_context(subprocess.Popen(list(map(str, command)), text=True, **options))
        self.callback(process.kill)
        return process

    def build_command(self, host, *command):
        return ["nsenter", f"--net=/proc/{self.namespace_holders[host].pid}/ns/net", *map(str, command)]

    def run_command(self, host, *command, check=True):
        result = subprocess.run(self.build_command(host, *command), capture_output=True, text=True)
        if check and result.returncode:
            raise ChildProcessError(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def start_network(self):
        subprocess.run(["cc", "-O2", "-o", self.root / "router", Path(__file__).with_name("router.c")], check=True)
        # tcp_allowed_congestion_control is global, and does not restrict root.
        settings = [line.replace(" = ", "=") for line in (ROOT_DIRECTORY / "deploy/sysctl.conf").read_text().splitlines()
                    if line.startswith("net.ipv4.") and "allowed_congestion" not in line]
        devices = []
        for host in [*self.members, self.client_host]:
            holder = self.start_process(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.namespace_holders.append(holder)
            devices.append(open_tun_device(holder.pid))
            self.callback(os.close, devices[-1])
            self.run_command(host, "sh", "-ec", f"ip link set lo up; ip address add {get_address(host)}/24 dev wan;"
                             "ip link set wan mtu 1500 txqueuelen 10000 up")
            # Loss-based, like most hosts' default. Replicas select their own algorithm.
            self.run_command(host, "sysctl", "net.ipv4.tcp_congestion_control=reno", *settings)
        self.router = self.start_process([self.root / "router", *devices], stdin=subprocess.PIPE, pass_fds=devices)
        self.set_links(self.members, self.members, delay_ms=self.round_trip_ms / 2)
        self.set_links([self.client_host], self.members, delay_ms=0.5, uncapped=1)

    def set_links(self, first_hosts, second_hosts, **fields):
        """Sets `fields` of router.c in both directions."""
        self.router.stdin.writelines(f"link {a} {b} {name} {value}\nlink {b} {a} {name} {value}\n"
                                     for a in first_hosts for b in second_hosts for name, value in fields.items())
        self.router.stdin.flush()

    def set_host(self, host, **fields):
        self.router.stdin.writelines(f"host {host} 0 {name} {value}\n" for name, value in fields.items())
        self.router.stdin.flush()

    def get_lab(self, host):
        return self.root / f"host-{host}"

    def start_replicas(self):
        regions = [f"region-{member}" for member in self.members]
        (self.root / "hosts").write_text("".join(f"{get_address(member)}\n" for member in self.members))
        (self.root / "network.json").write_text(json.dumps({
            "regions": regions, "member_regions": regions,
            "rtt_ms": [[2 if a == b else self.round_trip_ms for b in regions] for a in regions]}))
        self.run_command(self.client_host, self.tierlog, "lab", "init", "--dir", self.get_lab(self.client_host),
                         "--hosts", self.root / "hosts", "--network", self.root / "network.json",
                         "--cores-per-replica", 2, "--seed", 1)
        for member in self.members:
            shutil.copytree(self.get_lab(self.client_host), self.get_lab(member))
        with ThreadPoolExecutor() as pool:
            self.callback(self.stop_replicas)
            list(pool.map(self.start_replica, self.members))
        for member in self.members:
            if self.wait_until_ready(member, 60) is None:
                raise TimeoutError(f"member {member} is not ready 60 s after its start")

    def start_replica(self, member):
        self.run_command(member, self.tierlog, "lab", "up", "--dir", self.get_lab(member), "--host", get_address(member),
                         "--no-aot-cache", "--monitoring-port", MONITORING_PORT,
                         *(f"--jvm-option={option}" for option in JVM_OPTIONS))

    def stop_replicas(self):
        with ThreadPoolExecutor() as pool:
            for member in self.members:
                pool.submit(self.run_command, member, self.tierlog, "lab", "down", "--dir", self.get_lab(member))
        if self.log_directory:
            self.log_directory.mkdir(parents=True, exist_ok=True)
            for log in self.root.glob("host-*/replicas/*/replica.log"):
                shutil.copy(log, self.log_directory / f"replica-{log.parent.name}.log")

    def fetch_page(self, member, path):
        return self.run_command(member, "curl", "--silent", "--noproxy", "*", "--max-time", 3,
                                f"http://{get_address(member)}:{MONITORING_PORT + member}{path}", check=False)

    def fetch_metrics(self, member):
        return {name: float(value) for name, value in re.findall(r"^(\S+) (\S+)$", self.fetch_page(member, "/metrics"), re.M)}

    def wait_until_ready(self, member, timeout_s):
        """Returns the time until /readyz has passed, or None."""
        start_s = time.monotonic()
        while time.monotonic() - start_s < timeout_s:
            if self.fetch_page(member, "/readyz").strip() == "ok":
                return time.monotonic() - start_s
            time.sleep(0.3)
        return None

    def find_follower(self):
        """Returns a member that leads neither tier 2 nor a lane."""
        status = json.loads(self.run_command(self.client_host, self.tierlog, "lab", "status",
                                             "--dir", self.get_lab(self.client_host), "--json"))
        return next(member for member in self.members
                    if member not in [status["top_layer_leader"], *status["lane_leaders"]])

    def list_sockets(self):
        """Returns one line of `ss` for each end of a connection between replicas."""
        lines = [line for member in self.members for line in
                 re.sub(r"\n\s+", " ", self.run_command(member, "ss", "-Htin", "state", "established")).splitlines()]
        return [line for line in lines if get_address(self.client_host) not in line]

    def start_bench(self, rate_per_s, payload_bytes, duration_s):
        """Returns when the load has run for 5 s."""
        log_file = self.root / "bench.log"
        with open(log_file, "w") as log:
            bench = self.start_process(
                self.build_command(self.client_host, self.tierlog, "bench", "--lab", self.get_lab(self.client_host),
                                   "--rate", rate_per_s, "--payload-bytes", payload_bytes, "--duration-s", duration_s,
                                   "--zipf", 0, "--drain-s", 30, "--json"),
                stdout=subprocess.PIPE, stderr=log, env={**os.environ, "TIERLOG_JAVA_OPTIONS": " ".join(JVM_OPTIONS)})
        while "saved/s" not in log_file.read_text():
            if bench.poll() is not None:
                raise ChildProcessError(log_file.read_text())
            time.sleep(0.02)
        return bench

    def finish_bench(self, bench):
        """Returns the p99 of each second, in ms."""
        output = bench.communicate()[0]
        if bench.returncode:
            raise ChildProcessError((self.root / "bench.log").read_text())
        result = json.loads(output)
        p99s_ms = [second["p99_ms"] for second in result["timeline"]]
        print(f"{len(result['depositions'])} leader changes; p99 of each second:", *map(round, p99s_ms), file=sys.stderr)
        return p99s_ms


def get_address(host):
    return f"10.77.0.{host + 1}"


def open_tun_device(namespace_pid):
    """Creates the device `wan` in the namespace of that process."""
    def open_in_namespace():
        with open(f"/proc/{namespace_pid}/ns/net") as namespace:
            if CDLL(None).setns(namespace.fileno(), 0):
                raise OSError("setns has failed")
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN_NO_PI))
        return device

    # Only that thread enters the namespace.
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(open_in_namespace).result()
