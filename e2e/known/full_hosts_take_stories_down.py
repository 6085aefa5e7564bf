#!/usr/bin/env python3
"""A story is published. A member then puts a private file that does not fit the hosts' --space-quota. Right: they refuse the write, and keep serving the story
to followers and at the gateway. --control puts a file that fits."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
import urllib.request
hosts,(a,f)=network(3,"a","f")
for h in hosts:
    with socket.create_server(("127.0.0.1",0)) as x: h.web=x.getsockname()[1]
    h.stop(); h.flags+=["--gateway",f"127.0.0.1:{h.web}"]; h.start(); h.json("settings","--space-quota","1MB")
time.sleep(3); s=newsroom(a); pub=a.json("publish","paper:welcome","--yes","--wait","replicated")
def web(h):
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{h.web}/{pub['resource']}",timeout=20).status
    except urllib.error.HTTPError as e: return e.code
until(lambda: all(web(h)==200 for h in hosts),"the gateways serve it")
print(a.say("put","-","paper:interview.wav","--timeout","3s",data=os.urandom(1000 if CONTROL else 3<<20))[0])
for pause in 5,20: time.sleep(pause); codes=[web(h) for h in hosts]; print(codes)
follow=f.say("follow",pub["link"]); print(follow)
verdict([f"with every host up, the gateways answer {codes} and follow exits {follow[0]}"] if follow[0] or set(codes)!={200} else [],"the story is served")
