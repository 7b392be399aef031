"""Runs the chart's rendered command lines as pods, each in namespaces of its own.

usage: unshare --map-root-user --net --pid --fork --mount-proc python3 chart.py PROGRAM

As in Kubernetes, a pod gets a new address at each start, and has no name while it is down.
/etc/hosts stands in for DNS. The outer namespaces have no way out, and end all pods with this script.
"""

import base64
import itertools
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import yaml

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
APPLICATION = 'application.containers=[{"name": "game", "image": "game"}]'
CLIENT = """
import redis, sys
client, before = redis.Redis(username="game", password=sys.argv[1], socket_timeout=60), int(sys.argv[2])
pipeline = client.pipeline(transaction=False)
for key in range(500):
    pipeline.incr(f"coins:{key}")
counts = set(pipeline.execute())
assert counts == {before + 1}, counts
"""
numbers = itertools.count(2)
http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
pods = []


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def eventually(what, holds):
    began = time.monotonic()
    while not holds():
        assert time.monotonic() < began + 180, f"it never came true that {what}"
        for pod in pods:
            assert not pod.ip or pod.process.poll() is None, f"{pod.name} has ended"
        time.sleep(0.2)
    print(f"{time.monotonic() - began:5.1f} s: {what}", flush=True)


def publish_names():
    lines = [f"{it.ip} {it.name}.{it.service} {it.service}" for it in pods if it.ip]
    # It is never shorter than before, so no reader finds it cut off.
    with open("hosts", "r+") as hosts:
        hosts.write("\n".join(["127.0.0.1 localhost", *lines]).ljust(4000, "\n"))


class Pod:
    def __init__(self, workload, index):
        self.spec = workload["spec"]["template"]["spec"]
        self.container = (self.spec.get("initContainers") or self.spec["containers"])[0]
        self.service = workload["metadata"]["name"] + ".games.svc.cluster.local"
        self.name, self.index = f"{workload['metadata']['name']}-{index}", index
        self.ip = self.process = self.env = None

    def field(self, path):
        return {
            "metadata.name": self.name,
            "status.podIP": self.ip,
            "spec.nodeName": f"machine-{self.index}",
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{self.index % 3}",
        }[path]

    def volume(self, name):
        volume = next((it for it in self.spec["volumes"] if it["name"] == name), {})
        if "secret" in volume:
            folder = Path("secrets", volume["secret"]["secretName"])
            for file in folder.iterdir():
                file.chmod(volume["secret"]["defaultMode"])
        else:
            folder = Path("memory" if "hostPath" in volume else "disks", self.name)
            folder.mkdir(parents=True, exist_ok=True)
        return folder.resolve()

    def start(self):
        number = next(numbers)
        self.ip, self.env = f"10.9.0.{number}", {"PATH": os.environ["PATH"]}
        for it in self.container["env"]:
            self.env[it["name"]] = it.get("value") or self.field(it["valueFrom"]["fieldRef"]["fieldPath"])
        args = [re.sub(r"\$\((\w+)\)", lambda it: self.env[it[1]], arg) for arg in self.container["args"]]
        steps = [
            f"ip link add eth0 type veth peer pod{number} netns /proc/1/ns/net",
            f"nsenter --net=/proc/1/ns/net ip link set pod{number} master pods up",
            f"ip address add {self.ip}/24 dev eth0; ip link set eth0 up; ip link set lo up",
            "mount -t tmpfs none /run; mount -t tmpfs none /var/lib; mount -t proc none /proc",
        ]
        for it in self.container["volumeMounts"]:
            steps.append(shlex.join(["mount", "--bind", "--mkdir", str(self.volume(it["name"])), it["mountPath"]]))
        steps.append(shlex.join(["exec", "tini", "--", "in-container", *args]))
        words = ["unshare", "--net", "--mount", "--pid", "--kill-child", "sh", "-ec", "\n".join(steps)]
        with open(f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(words, env=self.env, stdout=log, stderr=log)

    def kill(self):
        self.ip = None
        self.process.kill()
        self.process.wait()
        publish_names()

    def evict(self):
        run("pkill", "--parent", str(self.process.pid))
        status = self.process.wait(180)
        self.kill()
        return status

    def exec(self, *words):
        enter = ["nsenter", f"--target={self.process.pid}", "--net", "--mount"]
        return subprocess.run([*enter, *words], env=self.env, capture_output=True, text=True, check=False)

    def passes_probes(self):
        probes = [it["httpGet"] for key, it in self.container.items() if key.endswith("Probe")]
        assert probes
        try:
            return all(http.open(f"http://{self.ip}:{it['port']}{it['path']}", timeout=3) for it in probes)
        except OSError:
            return False


def start(what, some):
    for pod in some:
        pod.start()
    time.sleep(2)
    publish_names()
    eventually(f"all probes pass after {what}", lambda: all(it.passes_probes() for it in pods if it.ip))


def check_rendering():
    Path("numbers.yaml").write_text("{node: {memory: 4294967296, disk: 51539607552}, image: {tag: 20270109}}")
    rendered = run("helm", "template", "kv", DEPLOY / "chart", "--values=numbers.yaml", "--set-json", APPLICATION)
    assert "--memory=4294967296" in rendered and not re.search(r"\de\+\d", rendered), "a number has an exponent"
    assert "$(POD_IP):" not in rendered, "an address of IPv6 would lack its brackets"
    sets = [it["spec"] for it in yaml.safe_load_all(rendered) if it["kind"] == "StatefulSet"]
    assert [it.get("updateStrategy", {}).get("type") for it in sets] == ["OnDelete"] * 3, "a rollout ignores the budget"
    containers = {it["name"]: it for each in sets for it in each["template"]["spec"]["containers"]}
    assert containers["node"]["readinessProbe"]["httpGet"]["path"] == "/copied", "the budget outruns the repair"


def check_refusals() -> None:
    for setting, cause in [
        ("node.memory=64", "means bytes"),
        ("node.rackLabel=", "separateMachines"),
        ("node.rackLabel=,node.separateMachines=true", ""),
        ("node.disk=48", "means bytes"),
        ("node.containerMemory=9000m", "thousandths"),
        ("node.memory=64gb", "ambiguous"),
        ("node.flags={--disk-rate=100}", "means bytes"),
        ("proxy.flags={--buffer-memory,1G}", "ambiguous"),
        ("node.flags={--disk-rate=0,--job-memory=1Gi}", ""),
    ]:
        words = ["helm", "template", "kv", str(DEPLOY / "chart"), "--set", setting, "--set-json", APPLICATION]
        done = subprocess.run(words, capture_output=True, text=True, check=False)
        assert cause in done.stderr and bool(cause) == bool(done.returncode), f"{setting}: {done.stderr}"


def check_names_of_secrets():
    """It works in a folder of its own, so that the cluster does not get these users."""
    make = ["env", "--chdir=names", DEPLOY / "chart/make-secrets", "kv", "games"]
    Path("names/passwords").mkdir(parents=True)
    users = {"Match_Service": "kv-user-match-service", "shop_": "kv-user-shop", "game": "kv-user-game"}
    for user in users:
        files = ["--users-file=names/users.toml", f"--password-file=names/passwords/{user}"]
        run("scatterback", "add-user", user, "--role=read-write", *files)
    secrets = {it["metadata"]["name"]: it["data"] for it in yaml.safe_load_all(run(*make))}
    for user, name in users.items():
        assert user in secrets.get(name, {}), f"{name} is not among {list(secrets)}"
        rendered = run("helm", "template", "kv", DEPLOY / "chart", f"--set=proxy.user={user}", "--set-json", APPLICATION)
        assert f'secretName: "{name}"' in rendered, f"the sidecar of {user} mounts another secret"
    Path("names/passwords/Game").touch()
    clash = subprocess.run(make, check=False, capture_output=True, text=True)
    assert clash.returncode == 1 and not clash.stdout and "kv-user-game" in clash.stderr, clash.stderr


KUBECTL = """#!/bin/sh
case "$*" in
*eviction*) basename "$(dirname "$3")" >>evicted ;;
*eneration*|*replicas*) echo 1 ;;
*updateRevision*) echo new ;;
*revision-hash*) grep -qs "${4#pod/}" evicted && echo uid new || echo uid old ;;
*) echo True ;;
esac
"""


def check_order_of_roll():
    """A new node is never ready beside the coordinators of 0.4.0, which do not say when all is copied."""
    Path("kubectl").write_text(KUBECTL)
    Path("kubectl").chmod(0o755)
    run("env", f"PATH={Path.cwd()}:{os.environ['PATH']}", DEPLOY / "chart/roll", "kv", "games")
    evicted = Path("evicted").read_text().split()
    assert evicted.index("kv-coordinator-0") < evicted.index("kv-node-0"), evicted


def check():
    named = {pod.name.removeprefix("kv-"): pod for pod in pods}
    password, rounds = Path("passwords/game").read_text().strip(), itertools.count()

    def status(*flags):
        return named["coordinator-1"].exec("scatterback", "status", *flags)

    def count():
        eventually("the cluster is well", lambda: status().returncode == 0)
        client = named["application-0"].exec(sys.executable, "-c", CLIENT, password, str(next(rounds)))
        assert client.returncode == 0, client.stderr

    start("a start before any name exists", pods)
    count()
    assert set(re.findall(r"zone-\d", status("--json").stdout)) == {"zone-0", "zone-1", "zone-2"}

    machine = [named[it] for it in ["node-0", "coordinator-0", "store-0"]]
    assert [it.evict() for it in machine][:2] == [0, 0]
    count()
    named["node-1"].kill()
    named["store-1"].kill()
    start("crashes while a machine has no names", [named["node-1"], named["store-1"]])
    start("that machine's return", machine)
    count()

    control = [it for it in pods if it.container["name"] in ["store", "coordinator"]]
    for pod in control:
        pod.kill()
    start("new addresses for the store and the coordinators", control)
    named["node-2"].kill()
    count()
    start("another crash", [named["node-2"]])
    count()

    servers = [it for it in pods if it is not named["application-0"]]
    for pod in servers:
        pod.kill()
    start("new addresses for all but the proxy", servers)
    count()


def main():
    assert os.getpid() == 1, __doc__
    os.environ["PATH"] = f"{Path(sys.argv[1]).resolve().parent}:{DEPLOY}:{os.environ['PATH']}"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        os.chdir(home)
        check_rendering()
        check_refusals()
        check_names_of_secrets()
        check_order_of_roll()
        run("mount", "--mkdir", "-t", "tmpfs", "none", "memory")
        Path("hosts").touch()
        run("mount", "--bind", "hosts", "/etc/hosts")
        Path("nsswitch.conf").write_text("hosts: files\n")
        run("mount", "--bind", "nsswitch.conf", "/etc/nsswitch.conf")
        for step in ["link add pods type bridge", "address add 10.9.0.1/24 dev pods", "link set pods up"]:
            run("ip", *step.split())
        run("ip", "link", "set", "pods", "address", "02:00:00:00:00:01")
        for secret in yaml.safe_load_all(run(DEPLOY / "chart/make-secrets", "kv", "games")):
            folder = Path("secrets", secret["metadata"]["name"])
            folder.mkdir(parents=True)
            for name, data in secret["data"].items():
                (folder / name).write_bytes(base64.b64decode(data))
        rendered = run("helm", "template", "kv", DEPLOY / "chart", "--namespace=games", "--set-json", APPLICATION)
        for workload in yaml.safe_load_all(rendered):
            pods.extend(Pod(workload, index) for index in range(workload["spec"].get("replicas", 0)))
        version = run("scatterback", "--version").split()[1]
        assert {pod.container["image"] for pod in pods} == {f"scatterback:{version}"}
        try:
            check()
        except Exception:
            print(run("tail", "-n12", *sorted(Path().glob("*.log"))))
            raise
        finally:
            for pod in pods:
                pod.kill()
            run("umount", "--lazy", "memory")


main()
