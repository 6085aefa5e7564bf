"""Speaks to a peer's API."""
import http.client, json, socket, threading, urllib.parse
def ask(p, method, url, body=None, **q):
    c = http.client.HTTPConnection("harborline"); c.sock = socket.socket(socket.AF_UNIX); c.sock.connect(p.home + "/api.sock")
    c.request(method, f"/v1/{url}?" + urllib.parse.urlencode(q), json.dumps(body) if isinstance(body, dict) else body); return c.getresponse()
def api(*a, **q):
    r = ask(*a, **q); d = r.read(); return r.status, json.loads(d) if "json" in r.headers["Content-Type"] else d
def watch(p, **q):
    r = ask(p, "GET", "events", **q); seen = [json.loads(r.readline())]
    def read():
        for line in r: seen.append(json.loads(line))
    threading.Thread(target=read, daemon=True).start(); return seen
