#!/usr/bin/env python3
"""Follows each slow write back from its last reader, in the logs of quarter_test.go.txt with heal/trace.patch.
usage: explain.py DIR FROM_S TO_S OVER_MS [EXAMPLES]"""
import sys,glob,collections,re,os
D=sys.argv[1]; lo,hi=float(sys.argv[2])*1e3,float(sys.argv[3])*1e3; thr=int(sys.argv[4]); N=int(sys.argv[5]) if sys.argv[5:] else 15
t0=int(open(D+'/t0').read())
worst={};cnt=collections.Counter()
for l in open(D+'/pairs'):
    w,at,took,v,by,dev,sp,size,frm=l.split(); at=int(at);took=int(took)
    if lo<=at<hi and int(size)<=65536 and took>thr:
        cnt[w]+=1
        if took>worst.get(w,(0,))[0]: worst[w]=(took,at,v,by,dev,sp,size,frm)
ids={x for r in worst.values() for x in r[2:4]}
recv=collections.defaultdict(list);sent=collections.defaultdict(list);ev=collections.defaultdict(list);comm=set()
for f in glob.glob(D+'/[0-9]*'):
    for l in open(f):
        p=l.split()
        if len(p)<4: continue
        t=int(p[0])-t0
        if t<lo-60000: continue
        if p[2]=='<' and p[4]=='item':
            if p[5] in ids: recv[p[1],p[5]].append((t,p[3][:6],p[6],p[7] if len(p)>7 else '1'))
        elif p[2]=='>' and p[4]=='sent':
            if p[5] in ids: sent[p[1],p[3],p[5]].append((t,p[6:]))
        elif p[2]=='>' and p[4] in('want','wantblobs'):
            for i in p[-1][:-1].split(','):
                if i in ids: ev[p[1],i].append((t,' '.join(p[4:-1])+'@'+p[3]))
        elif p[2] in('parked','stored','deliv','wrote','overtaker'):
            if p[2]=='stored' and p[-1]=='host=true': comm.add(p[1])
            if p[3] in ids: ev[p[1],p[3]].append((t,p[2]+(' '+p[5][:8] if p[2]=='parked' else '')))
def route(dev,x,at):
    out=[];n=dev;lim=1e18;parts=collections.Counter()
    for _ in range(6):
        rs=sorted(r for r in recv[n,x] if r[0]<=lim); full=[r for r in rs if r[3]!='0']or rs
        es=sorted(ev[n,x]); d={}
        for t,e in es: d.setdefault(e,t)
        es=' '.join(f'{e}:{t-at}' for e,t in d.items())
        if not full: out.append(f'    {n} {es}');break
        r=full[0]; ss=[s for s in sent[n and r[1],n,x] if s[0]<=r[0]]; s=max(ss) if ss else (r[0],['?','?','?','waited=0'])
        wt=int(s[1][3][7:]); role=('C' if r[1] in comm else 'd')+'>'+('C' if n in comm else 'd')
        st=d.get('stored')
        if st and st>r[0]: parts['parked on '+role[-1]+(' overtaker' if 'overtaker' in d else '')]+=st-r[0]
        if n==dev and 'deliv' in d: parts['opening']+=d['deliv']-max(st or 0,r[0])
        parts[f'queue {role} {s[1][0]} {s[1][1]} {s[1][2]}']+=min(wt,s[0]-at);parts['wire '+role]+=r[0]-s[0]
        prs=[q[0] for q in recv[r[1],x] if q[0]<=s[0]]+[t for t,e in ev[r[1],x] if e in('stored','wrote')]
        have=max([min([q[0] for q in recv[r[1],x]]or[at])]+[t for t,e in ev[r[1],x] if e in('stored','wrote')])
        parts[f'unsent {role} {s[1][0]} {s[1][1]}']+=max(0,s[0]-wt-max(have,at))
        out.append(f'    {n} got {r[0]-at} (first {rs[0][0]-at} {rs[0][2]}) from {r[1]} {role} sent {s[0]-at} {" ".join(s[1])} | {es}')
        n=r[1];lim=s[0]
    return out,parts
agg=collections.defaultdict(list);rows=[]
for w,(took,at,v,by,dev,sp,size,frm) in sorted(worst.items(),key=lambda x:-x[1][0]):
    x=by if by!='00000000' else v
    out,parts=route(dev,x,at); top=parts.most_common(1)[0][0] if parts else 'none'
    if x!=v: top='KEPT '+top
    if by=='00000000': top='NEVER '+top
    agg[top].append(took); rows.append((top,f'w{w} at {at} took {took} sp {sp} size {size} readers {cnt[w]} up since {frm} {v} by {by}: {top}\n'+'\n'.join(out)))
print(len(worst),'writes over',thr)
for k,v in sorted(agg.items(),key=lambda x:-len(x[1])): print(f'{len(v):4} med {sorted(v)[len(v)//2]:6} max {max(v):6} {k}')
c=collections.Counter();pat=os.environ.get('P','')
for top,r in rows:
    c[top]+=1
    if pat in top and c[top]<=int(os.environ.get('K',2)) and N>0: print(r);N-=1
