#!/usr/bin/env python3
"""An application reads version V of a document in a closed group, while a large `put` of that document is under way on the same device.
It then deletes it, restores an older version, or moves it to the whole space, each with base=V. The put finishes first, and is saved.
Each request should get `conflict` and write nothing (P83), as PUT with base=V does. --control lets the put finish before the request is sent."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
import http.client, urllib.parse
def api(p, method, url, body=None, **q):
    "Returns status, answer, headers. Status 0 is no answer."
    c = http.client.HTTPConnection("harborline"); c.sock = socket.socket(socket.AF_UNIX); c.sock.settimeout(90)
    try:
        c.sock.connect(p.home + "/api.sock"); c.request(method, f"/v1/{url}?" + urllib.parse.urlencode(q), json.dumps(body) if isinstance(body, dict) else body)
        r = c.getresponse(); out = r.read()
        return r.status, json.loads(out) if "json" in r.getheader("Content-Type", "") else out, dict(r.getheaders())
    except (OSError, http.client.HTTPException) as e: return 0, repr(e), {}
    finally: c.close()
from concurrent.futures import ThreadPoolExecutor
hosts, (owner, ben) = network(3, "owner", "ben"); s = newsroom(owner, (ben, "read")); g = owner.json("group", "create", "paper/probe")["scope"]; faults = []
for kind in "delete", "restore", "move":
    doc = f"{g}:{kind}"; old, seen = [owner.put(doc, kind.encode() + n)["version"] for n in (b"0", b"1")]; q = dict(scope=g, path=kind, base=seen); new = b"Mara" + os.urandom(5 << 20)
    put = subprocess.Popen([BIN, "--home", owner.home, "put", "-", doc], stdin=subprocess.PIPE); put.stdin.write(new); put.stdin.flush(); time.sleep(1)
    if CONTROL: put.stdin.close(); put.wait()
    asked = ThreadPoolExecutor().submit(dict(delete=lambda: api(owner, "DELETE", "document", **q), restore=lambda: api(owner, "POST", "restore", version=old, **q),
                                             move=lambda: api(owner, "POST", "move", to_scope=s, to_path="moved", confirmed="true", **q))[kind])
    time.sleep(1); waited = CONTROL or not asked.done(); put.stdin.close(); saved = put.wait() == 0; code = asked.result()[0]; print(kind, "answers", code)
    if waited and saved and code == 200:
        faults.append(f"{kind} with a stale base answers 200" + (", and Ben reads the version that the mover never saw" if kind == "move" and within(5, lambda: ben.has(f"{s}:moved", new)) else ", and displaces the saved put" * (not owner.has(doc, new))))
verdict(faults, "a stale base gives conflict")
