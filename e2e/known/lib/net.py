"""Drives the product's binary from outside, through its commands alone."""
import atexit, json, os, shutil, signal, subprocess, sys, tempfile, time

TMP = tempfile.mkdtemp(prefix="hl")
atexit.register(shutil.rmtree, TMP, ignore_errors=True)


def need(holds, what):
    if not holds:
        print(what)
        sys.exit(1)


def build(name="harborline"):
    if name == "harborline" and os.environ.get("HARBORLINE"):
        return os.environ["HARBORLINE"]
    need(os.path.isdir(f"cmd/{name}"), f"cmd/{name} does not exist")
    out = f"{TMP}/{name}"
    need(subprocess.run(["go", "build", "-o", out, f"./cmd/{name}"]).returncode == 0, "build failed")
    return out


def until(check, what, seconds=10):
    start = time.time()
    while not check():
        need(time.time() - start < seconds, f"not within {seconds} s: {what}")
        time.sleep(0.05)
    return time.time() - start


class Peer:
    def __init__(self, binary, row):
        self.binary, self.home, self.pid, self.card, self.child = binary, row["home"], row["pid"], row["card"], None

    def run(self, *args, data=None):
        return subprocess.run([self.binary, "--home", self.home, *args], input=data, capture_output=True, timeout=120)

    def json(self, *args, data=None):
        r = self.run("--json", *args, data=data)
        need(r.returncode == 0, f"{args[0]} exited {r.returncode}: {r.stderr.decode().strip()[-150:]}")
        return json.loads(r.stdout or "null")

    def put(self, doc, data, *args):
        return self.json("put", "-", doc, *args, data=data)

    def has(self, doc, data):
        return self.run("get", doc).stdout == data

    def blobs(self):
        return set(self.json("blobs") or [])

    def signal(self, number):
        os.kill(self.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.child.wait() if self.child else time.sleep(0.3)

    def start(self):
        self.child = subprocess.Popen([self.binary, "--home", self.home, "serve"],
                                      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.pid = self.child.pid
        atexit.register(self.child.kill)
        until(lambda: self.run("status").returncode == 0, "restart")


def cluster(hosts, devices):
    binary, folder = build(), f"{TMP}/c"
    atexit.register(subprocess.run, [binary, "cluster", "down", "--dir", folder], capture_output=True)
    r = subprocess.run([binary, "--json", "cluster", "up", "--dir", folder, "--community", str(hosts),
                        "--devices", str(devices)], capture_output=True, timeout=60)
    need(r.returncode == 0, "cluster up failed")
    rows = {row["name"]: row for row in json.loads(r.stdout)["peers"]}
    return ([Peer(binary, rows[f"community-{i}"]) for i in range(hosts)],
            [Peer(binary, rows[f"device-{i}"]) for i in range(devices)])


def space(owner, name, hosts):
    return owner.json("space", "create", name, *[a for h in hosts for a in ("--host", h.card)])["space"]


def admit(granter, person, scope, level):
    person.json("join", granter.json("grant", person.card, scope, "--level", level)["link"])
