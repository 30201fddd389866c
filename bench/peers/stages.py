#!/usr/bin/env python3
import sys,os,struct,bisect,collections
d=sys.argv[1]; ev={}
for f in os.listdir(d):
    b=open(d+'/'+f,'rb').read(); e=collections.defaultdict(list)
    for k,t,a,x,y in struct.iter_unpack('<5Q',b[:len(b)//40*40]): e[chr(k)].append((a,t,x,y))
    ev[f]=e; os.remove(d+'/'+f)
pr=max(ev.values(),key=lambda e:len(e['P'])); bk=[e for e in ev.values() if e is not pr and e['K']]
by=lambda l:{r[0]:r for r in l}
def at(l,op):
    i=bisect.bisect_left(l,(op,)); return l[i][1]
R,P,D,Y,Z=(by(pr[k]) for k in 'RPDYZ'); rows=[];ts=[]
end=max(r[1] for r in pr['P'])-3e8
for e in ev.values():
    A=by(e['A'])
    for id,t,wait,n in e['S']:
        if not end-2e9<t<end: continue
        try:
            op=P[id][2]
            c=sorted([[at(b[k],op) for k in 'BWXK'] for b in bk]+[[P[id][1],at(pr['W'],op),at(pr['X'],op),at(pr['X'],op)]],key=lambda r:r[3])[2]
            rows.append((n,[t-wait,t,R[id][1],P[id][1],*c,at(pr['C'],op),Y[op][1],Z[op][1],D[id][1],A[id][1]]))
        except (KeyError,IndexError): pass
N=sum(n for n,_ in rows)
print(' '.join(f"{s}={sum(n*(r[i+1]-r[i]) for n,r in rows)/N/1e6:.2f}" for i,s in enumerate('edge toP prop toB q sync lock ack toAp app deliv toE'.split())),
 '/s:',len(rows)//2,len({P[i][2] for i in P if end-2e9<P[i][1]<end})//2,[sum(end-2e9<r[1]<end for r in e['X'])//2 for e in [pr]+bk])
