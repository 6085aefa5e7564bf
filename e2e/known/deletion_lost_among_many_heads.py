#!/usr/bin/env python3
"""The owner deletes a document while offline. Meanwhile an application makes 64 concurrent branches of it (commit with fork=true).
After the heal the deletion should win, and the edits wait for review (P61, P201). --control makes 63 branches."""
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
hosts, (owner, ben) = network(3, "owner", "ben"); s = newsroom(owner, (ben, "write")); doc = f"{s}:log.bin"
first = ben.put(doc, b"Mara")["version"]; until(lambda: owner.has(doc, b"Mara"), "delivery"); partition(owner); owner.json("rm", doc, "--wait", "local")
for i in range(63 if CONTROL else 64):
    base = first
    for _ in range(2):
        code, out, _ = api(ben, "POST", "commit", b'{"pieces":[{"from":0,"count":-1},{"size":3}]}\n%03d' % i, scope=s, path="log.bin", base=base, fork="true"); need(code == 200, out); base = out["version"]
partition(); time.sleep(15); gone = within(45, lambda: not any(p.run("get", doc).stdout for p in (owner, ben)))
verdict([] if gone else [f"the deleted document is back on every device, unreviewed: {owner.say('get', doc)}"], "the deletion wins")
