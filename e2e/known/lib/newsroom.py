"""A newsroom of one host, and a gateway."""
import os, sys
import net
from net import *
CONTROL = "--control" in sys.argv
def setup(holds, what):
    if not holds: print("set-up failed:", what); sys.exit(2)
net.need = setup
def broke(kind, error, _): print("set-up failed:", repr(error), flush=True); atexit._run_exitfuncs(); os._exit(2)
sys.excepthook = broke
def verdict(faults, fine):
    for f in faults: print("FAULT:", f)
    if not faults: print(fine)
    sys.exit(1 if faults else 0)
def texts(peer, doc): return [peer.run("get", doc, "--version", v["version"]).stdout for v in peer.json("log", doc)]
def newsroom(devices=2):
    hosts, people = cluster(1, devices); space(people[0], "paper", hosts)
    for p in people[1:2]: admit(people[0], p, "paper", "write")
    return people
def said(r): return (r.stdout + r.stderr).decode()
import urllib.request, urllib.error
def serve(p, *args):
    p.child = subprocess.Popen([p.binary, "--home", p.home, "serve", *args], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    p.pid = p.child.pid; atexit.register(p.child.kill); until(lambda: p.run("status").returncode == 0, "restart", 30)
def gateway(p): p.kill(); serve(p, "--gateway", "127.0.0.1:8080", "--gateway-for", "all")
def fetch(resource):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:8080/" + resource, timeout=60) as r: return r.status, r.read()
    except urllib.error.HTTPError as e: return e.code, e.read()
