#!/usr/bin/env python3
"""Ben's upload over Ann's document breaks off (Ctrl-C; with --crash his peer is killed), and makes no version. Ann, a writer, wrote its only version and should be able to erase it. With --comment she has commented on it too. --control has no upload."""
import os, sys; sys.dont_write_bytecode = True; sys.path[:0] = [os.path.dirname(os.path.abspath(__file__)) + "/lib", "e2e/known/lib"]
from partition import *
import http.client, urllib.parse
CONTROL = "--control" in sys.argv
def api(p, method, url, body=None, **q):
    c = http.client.HTTPConnection("harborline"); c.sock = socket.socket(socket.AF_UNIX); c.sock.connect(p.home + "/api.sock")
    c.request(method, f"/v1/{url}?" + urllib.parse.urlencode(q), body); r = c.getresponse(); data = r.read(); c.close(); return r.status, data
hosts, (owner, ann, ben) = network(3, "owner", "ann", "ben"); s = newsroom(owner, (ann, "write"), (ben, "write")); d = f"{s}:story"
ann.put(d, b"names Ms Quill", "--wait", "replicated"); until(lambda: ben.has(d, b"names Ms Quill"), "Ben reads")
if "--comment" in sys.argv: ann.json("comment", "add", d, "my note")
if not CONTROL:
    u = subprocess.Popen([BIN, "--home", ben.home, "put", "-", d], stdin=subprocess.PIPE); atexit.register(u.kill); u.stdin.write(os.urandom(8 << 20)); u.stdin.flush(); time.sleep(3)
    if "--crash" in sys.argv: ben.kill(); u.kill(); ben.start()
    else: u.send_signal(signal.SIGINT); time.sleep(1); u.kill()
time.sleep(int(os.environ.get("WAIT", 15))); need(len(ann.json("log", d)) == len(ben.json("log", d)) == 1, "one version")
code, said = ann.say("erase", d, "--yes"); print("erase:", code, said); time.sleep(3); print(ann.say("erasures", s)[1]); faults = []
if owner.has(d, b"names Ms Quill"):
    faults.append("a writer cannot erase a document whose only version is hers")
    if "--comment" in sys.argv and "my note" not in owner.say("comment", "list", d)[1]: faults.append(f"its comment was destroyed though erase exited {code}")
verdict(faults, "it is erased")
