#!/usr/bin/env python3
"""Ana edits her download and puts it with no flag. Meanwhile Ben (a) cut the name and erased the old version, and Ana downloaded the new text to look at it;
(b) erased the whole document; (c) deleted it and put a clean file at its path. --control: as (a), without the second download."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
def W(path, data):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as f: f.write(data)
hosts,(ben,ana)=network(1,"ben","ana"); s=newsroom(ben,(ana,"write")); faults=[]
for k in "a" if CONTROL else "abc":
    T=f"The {k}customs office lost the {k}files. Robin{k} Example, an inspector, saw them {k}shredded in April.\n\nThe {k}ministry is looking into it.\n".encode(); C=T.replace(f"Robin{k} Example, an inspector,".encode(),b"An official")
    d=f"{s}:{k}/{k}.md"; f=f"{TMP}/{k}/{k}.md"; os.mkdir(f"{TMP}/{k}"); v=ben.put(d,T)["version"]; until(lambda:ana.has(d,T),"has",30); ana.json("get",d,"-o",f)
    if k=="a": ben.put(d,C); ben.json("erase",d,"--version",v,"--yes")
    elif k=="b": ben.json("erase",d,"--yes")
    else: ben.json("rm",d); ben.put(d,C)
    until(lambda:not ana.has(d,T),"Ana hears",30); time.sleep(3)
    if k=="a" and not CONTROL: ana.json("get",d,"-o",TMP+"/look.md")
    W(f,T+b"\nNo comment.\n"); print(k,"dir:",ana.say("put",f"{TMP}/{k}",f"{s}:{k}")[0],"file:",ana.say("put",f,d)[0])
    faults+=[f"({k}) the name is back, unasked"]*within(4,lambda:b"Robin" in ben.run("get",d).stdout)
verdict(faults,"the name stays out")
