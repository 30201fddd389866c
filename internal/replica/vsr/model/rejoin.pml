/*
 * The rules by which replicas rejoin, elect a primary and start cold, on disks that
 * may come back empty or old. scripts/check-model runs it; docs/internals/replication.md
 * has the rules in prose. deadlines.pml adds those that drop entries, and fences.pml those that excuse a replica.
 *
 * The property: a committed entry is in the log of every later view's primary, and no
 * view has two primaries. It is checked when a view opens and when an entry commits.
 * With checkpoints a log may lack entries, so there is a second property: until retention
 * releases a committed entry, a quorum of replicas each have a copy or have lost a disk.
 *
 * Entries form a tree, and a log is named by its last entry. Invitations, votes and
 * entries stay in the network for ever, so each may be lost, late or repeated. There
 * are no timers: anyone may stand at any moment, warm or cold. Left out are damaged
 * entries, but for those of UNCHECKED, and writes that are not yet synced; the simulator has those.
 */

#ifndef N
#define N 3           /* replicas */
#endif
#ifndef ENTRIES
#define ENTRIES 4     /* made in all, the first one included; at most 7 */
#endif
#ifndef CANDIDACIES
#define CANDIDACIES 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef WITHOUT
#define WITHOUT 0     /* whether an operator may once permit a start without some replicas */
#endif
#ifndef TRANSFERS
#define TRANSFERS 0   /* how often a replica may begin to fetch a checkpoint */
#endif
#ifndef DEADLINES
#define DEADLINES 0   /* whether entries may be dropped for their deadlines */
#endif
#ifndef COLD
#define COLD 1        /* whether a candidate may try a cold start */
#endif
#ifndef DEPOSED
#define DEPOSED 0     /* whether it begins just after an election of which the old primary knows nothing */
#endif
#ifndef FORK
#define FORK 0        /* whether these replicas begin at a fork in another lineup's log: see vsr/lineup.go */
#endif
#ifndef UNCHECKED
#define UNCHECKED 0   /* whether a replica may start, rejoin and vote with a damaged committed entry that it has yet to check */
#endif
#ifndef UNREADABLE
#define UNREADABLE 0  /* 1: any number of replicas may start with disks that are unreadable for a while, and no disk
                         has another fault. 2: beside empty and old disks, such a disk is bad for that run. See vsr/unreadable.go */
#endif
#ifndef FENCE
#define FENCE 0       /* 1: a primary may fence the last replica, and then excuse it. 2: it begins with that done.
                         3: replica 0 has then restarted on an unreadable disk. See fences.pml */
#endif
#ifndef MISTAKE
#define MISTAKE 0
#endif

/* Each of these must make the check fail. */
#define TRUST_THE_DISK          1
#define COLD_START_ON_A_QUORUM  2
#define COUNT_EMPTY_DISKS       3
#define JOIN_BEFORE_THE_COMMIT  4
#define IGNORE_A_NEWER_LOG      5
#define VOTE_BEFORE_REJOINING   6
#define INVITE_ANY_RUN          7
#define TRUST_THE_ABSENT        8
#define PERMIT_LATER_RUNS       9
#define SKIP_WHILE_UNPROVED     10
#define SKIP_WHAT_IS_RETAINED   11
#define TRANSFER_ACROSS_VIEWS   12
#define WHOLE_BEFORE_THE_CHECK  30
#define GIVE_UP_AT_ONCE         31
#define UNREADABLE_BUT_WHOLE    32
#define UNREADABLE_IS_NOT_BAD   33
#define ANY_RUN_IS_A_MEMBER     20
#define ANY_FOLDER_IS_WHOLE     21
#define BEGIN_AGAIN             22
#define STAND_BEFORE_THE_FORK   23

#define QUORUM (N / 2 + 1)
#define NONE   255

/* Entries are numbered from 1 as they are made, and 0 is the empty log. */
byte made = 1;
byte viewOf[ENTRIES + 1];
byte chain[ENTRIES + 1];      /* bit e: entry e is this one or before it */
byte runs[(ENTRIES + 1) * N]; /* the roster: each replica's run, */
byte since[(ENTRIES + 1) * N];/* and the entry that admitted it */
byte opens, cold, committed;  /* bit e: it opens a view; on every vote; is committed */
byte counted;                 /* bit e: its own view committed it */

#define bitOf(e)       (1 << (e))
#define holds(log, e)  ((chain[log] & bitOf(e)) != 0)
#define before(a, b)   (viewOf[a] < viewOf[b] || viewOf[a] == viewOf[b] && (a) < (b))

/* On a replica's disk. */
byte view[N], head[N];
bool whole[N];
bool named[N];                /* the fork names this folder */

/* In its memory. */
byte boot[N];                 /* counts its runs */
bool member[N], leading[N];
byte standing[N];             /* its candidacy, or NONE */
byte acked[N * N];            /* by primary and backup */

/* A disk is bad from when it loses synced data until its replica has rejoined. */
byte emptied, aged;
/* One with a damaged entry is bad until its replica has checked its log and mended that, though it may have rejoined long before. */
byte unchecked;               /* bit r */
byte damaged[N];              /* the entry, or 0 */
byte restarts;

/* A replica with provisional damage changes nothing on its disk, which still holds these. */
byte provisional;             /* bit r */
#if UNREADABLE
byte hiddenView[N], hiddenHead[N];
bool hiddenWhole[N];
#endif

/* An operator's permit names the run of each replica that is up, and 0 for each that is absent. */
bool permitted;
byte permitRun[N];

/* Invitations, and the votes that answer them. */
byte candidacies;
byte invitedView[CANDIDACIES];
bool invitedCold[CANDIDACIES];
byte invitedRun[CANDIDACIES * N]; /* 0 for a replica that a cold start goes without */
byte voteHead[CANDIDACIES * N]; /* NONE until it is cast */
bool voteWhole[CANDIDACIES * N];

/* Checkpoints. All of this stays zero if there are no transfers. */
byte transfers;
byte released;                /* the last entry that retention no longer needs */
byte lost;                    /* bit r: replica r has lost a disk at some time */
byte skipped[N];              /* bit e: a checkpoint stands in for entry e */
byte known[N];                /* the last entry that it knows to be committed */
byte proved[N];               /* the last that it knows to be committed or its primary's */
bool fetching[N];

/* Scratch, which is zero between steps. */
byte i, j, k, e, t, c, count, voters;

#if DEADLINES
#include "deadlines.pml"
#define withDeadlines(step) step
#else
#define withDeadlines(step) skip
#endif

#if FENCE
#include "fences.pml"
#define withFences(step) step
#else
#define withFences(step) skip
#define isExcused(c, r)   false
#define heedsExcuse(r)    true
#define mayVoteUnsaved(c) true
#define countsFenced(r)   false
#endif

inline stepDown(r) {
	if
	:: standing[r] != NONE ->
		for (k : 0 .. N - 1) {
			voteHead[standing[r] * N + k] = NONE; voteWhole[standing[r] * N + k] = false;
			withDeadlines(voteVouched[standing[r] * N + k] = 0)
		};
	:: else
	fi;
	leading[r] = false; standing[r] = NONE;
	for (k : 0 .. N - 1) { acked[r * N + k] = 0 };
}

inline join(r) {
	withDeadlines(joinedBy[r] = (member[r] && !leading[r] -> joinedBy[r] : since[head[r] * N + r]));
	member[r] = true; whole[r] = true;
	emptied = emptied & ~bitOf(r); aged = aged & ~bitOf(r);
	withFences(stayOld(r));
	unchecked = (MISTAKE == WHOLE_BEFORE_THE_CHECK -> unchecked & ~bitOf(r) : unchecked)
}

/* The primary r adds an entry, which begins with the roster of the one before. */
inline append(r) {
	made++;
	viewOf[made] = view[r]; chain[made] = chain[head[r]] | bitOf(made);
	for (k : 0 .. N - 1) { runs[made * N + k] = runs[head[r] * N + k]; since[made * N + k] = since[head[r] * N + k] };
	withDeadlines(madeBy[made] = boot[r]);
	withFences(inheritExcuse(r));
	head[r] = made; acked[r * N + r] = made
}

inline admit(r, itsRun) { runs[made * N + r] = itsRun; since[made * N + r] = made; withFences(endExcuse(r)) }

inline members(set) {
	count = 0;
	for (k : 0 .. N - 1) { count = count + ((set) >> k & 1) };
}

/* Sets count to how many entries the log of r has beyond the number that are released. */
inline overhang(r) {
	count = 0;
	for (k : 1 .. made) { count = count + holds(head[r], k) };
	for (k : 1 .. made) { count = count - (count > 0 && holds(released, k)) };
}

/* A new view proves nothing yet, so a transfer goes on only if it can drop nothing that is needed. */
inline enterView(r, v) {
	withDeadlines(disown(r));
	if
	:: TRANSFERS && v != view[r] ->
		proved[r] = known[r];
		overhang(r);
		fetching[r] = fetching[r] && (proved[r] == head[r] || count == 0 || MISTAKE == TRANSFER_ACROSS_VIEWS)
	:: else
	fi;
	view[r] = v
}

/* Replica i may begin a transfer if its whole log is proved or released, or if it
   differs from the log that ends in entry t at the first entry that is retained. */
inline beginTransfer() {
	overhang(i);
	if
	:: proved[i] == head[i] || count == 0 -> fetching[i] = true
	:: viewOf[t] == view[i] && holds(t, e) && e != released && chain[e] == (chain[released] | bitOf(e)) && !holds(head[i], e) -> fetching[i] = true
	:: MISTAKE == SKIP_WHILE_UNPROVED -> fetching[i] = true
	:: MISTAKE == SKIP_WHAT_IS_RETAINED && !holds(proved[i], released) -> fetching[i] = true
	:: else
	fi;
	transfers = transfers + fetching[i]
}

/* Replica i installs a checkpoint of entry e. It takes what is proved for committed, and drops the rest. */
inline install() {
	assert(proved[i] == 0 || holds(e, proved[i]));
	skipped[i] = skipped[i] | chain[e] & ~chain[proved[i]];
	head[i] = e; known[i] = e; proved[i] = e; fetching[i] = false
}

inline countCopies() {
	for (e : 1 .. made) {
		count = 0;
		for (k : 0 .. N - 1) { count = count + ((lost >> k & 1) || holds(head[k], e) && !(skipped[k] & bitOf(e))) };
		assert(!(committed & bitOf(e)) || holds(released, e) || count >= QUORUM)
	};
}

/* Every committed entry has a good copy somewhere, from which any damaged one can be mended. */
inline findGoodCopies() {
	for (e : 1 .. made) {
		count = 0;
		for (k : 0 .. N - 1) { count = count + (holds(head[k], e) && damaged[k] != e) };
		assert(!(committed & bitOf(e)) || count > 0)
	};
}

inline vote(r) {
	enterView(r, invitedView[c]);
	withFences(recall(r));
	if
	:: standing[view[r] % N] == c ->
		voteHead[c * N + r] = head[r]; voteWhole[c * N + r] = whole[r];
		withDeadlines(voteVouched[c * N + r] = testimony(r))
	:: else /* nobody is left to count it */
	fi
}

/* The primary j commits entry e if a quorum has it. Without deadlines it does so at once, which asks the most of later views. */
inline commit() {
	count = 0;
	for (k : 0 .. N - 1) { count = count + (acked[j * N + k] >= e) };
	if
	:: count >= QUORUM ->
		committed = committed | chain[e]; counted = counted | bitOf(e);
		withDeadlines(vouched[j] = (MISTAKE == PRIMARY_DOES_NOT_VOUCH -> vouched[j] : e));
		for (k : 1 .. made) { assert(!(opens & bitOf(k)) || viewOf[k] <= view[j] || holds(k, e)) };
	:: else
	fi
}

/* Replica i takes the log of the primary that made entry t, as far as entry e. If c is set, it holds back its acknowledgement. */
inline follow() {
	enterView(i, viewOf[t]);
	stepDown(i);
	if
	:: !holds(head[i], e) -> head[i] = e
	:: else
	fi;
	proved[i] = (TRANSFERS && !holds(proved[i], e) -> e : proved[i]);
	j = since[head[i] * N + i];
	if
	:: viewOf[e] == view[i] && runs[head[i] * N + i] == boot[i] ->
		if
		:: ((committed | cold) & bitOf(j)) || MISTAKE == JOIN_BEFORE_THE_COMMIT -> join(i)
		:: else
		fi
	:: viewOf[e] == view[i] && runs[head[i] * N + i] != boot[i] && member[i] && !countsFenced(i) ->
		member[i] = false; boot[i]++ /* the cold start that admitted it did not last, or it has been fenced */
	:: else
	fi;
	j = view[i] % N;
	if
	:: member[i] && leading[j] && view[j] == view[i] && (runs[head[j] * N + i] == boot[i] || countsFenced(i)) && viewOf[e] == view[i] && acked[j * N + i] < e && !c ->
		acked[j * N + i] = e;
#if DEADLINES
		vouched[i] = e
#else
		commit()
#endif
	:: else
	fi
}

/* The candidate i counts its own vote and those of the voters. */
inline tally() {
	c = standing[i]; count = 0; t = 0;
	for (j : 0 .. N - 1) {
		t = t + ((voters >> j & 1) && !voteWhole[c * N + j] || invitedRun[c * N + j] == 0 && MISTAKE != TRUST_THE_ABSENT && !isExcused(c, j))
	};
	for (j : 0 .. N - 1) {
		e = (voters >> j & 1);
		if
		:: e && before(head[i], voteHead[c * N + j]) && MISTAKE != IGNORE_A_NEWER_LOG -> e = false
		:: else
		fi;
		/* A vote is void if another shows that a later run of its replica has been admitted. */
		if
		:: e && !invitedCold[c] ->
			e = 0;
			for (k : 0 .. N - 1) {
				if
				:: (voters >> k & 1) && before(since[e * N + j], since[voteHead[c * N + k] * N + j]) -> e = voteHead[c * N + k]
				:: else
				fi
			};
			e = (runs[e * N + j] == invitedRun[c * N + j] || MISTAKE == VOTE_BEFORE_REJOINING)
		:: else
		fi;
		count = count + (e || invitedRun[c * N + j] == 0);
		if
		:: j == i && !e -> count = 0; break
		:: else
		fi
	};
	if
	:: !invitedCold[c] -> e = (count >= QUORUM)
	:: else -> e = (count >= (MISTAKE == COLD_START_ON_A_QUORUM -> QUORUM : N) && (t < QUORUM || MISTAKE == COUNT_EMPTY_DISKS))
	fi
}

inline openView() {
	for (k : 1 .. made) {
		assert(viewOf[k] != view[i]);
		assert(!(counted & bitOf(k)) || viewOf[k] > view[i] || holds(head[i], k))
	};
	stepDown(i); leading[i] = true; fetching[i] = false;
	append(i);
	opens = opens | bitOf(made);
	if
	:: invitedCold[c] ->
		cold = cold | bitOf(made);
		for (k : 0 .. N - 1) { admit(k, invitedRun[c * N + k]) };
		withFences(keepUsedExcuse());
		join(i)
	:: else
	fi
}

#if UNREADABLE
inline endProvisional() {
	provisional = provisional & ~bitOf(i); hiddenView[i] = 0; hiddenHead[i] = 0; hiddenWhole[i] = false;
	withFences(hiddenRecall[i] = 0)
}

/* Replica i finds all that it had not given up, and has forgotten any vote that it cast meanwhile. */
inline readAgain() {
	if
	:: provisional & bitOf(i) ->
		view[i] = hiddenView[i]; head[i] = hiddenHead[i]; whole[i] = hiddenWhole[i];
		withFences(recalled[i] = hiddenRecall[i]);
		endProvisional()
	:: else
	fi
}

/* Replica i starts, and can vouch for nothing on its disk. It saves nothing either. */
inline hide() {
	provisional = provisional | bitOf(i); hiddenView[i] = view[i]; hiddenHead[i] = head[i]; hiddenWhole[i] = whole[i];
	withFences(hiddenRecall[i] = recalled[i]; recalled[i] = 0);
	head[i] = 0; view[i] = 0; whole[i] = whole[i] && MISTAKE == UNREADABLE_BUT_WHOLE
}

/* Replica i gives up its meta record and its log after any entry, if a quorum of others is whole. A cold start must still be possible afterwards. */
inline giveUp() {
	for (k : 0 .. N - 1) { count = count + whole[k] };
	select (e : 0 .. made);
	withFences(countBesideExcuse());
	if
	:: (count >= QUORUM || MISTAKE == GIVE_UP_AT_ONCE) && (e == 0 || holds(hiddenHead[i], e)) ->
		head[i] = e; view[i] = (viewOf[e] > view[i] -> viewOf[e] : view[i]);
		emptied = emptied | bitOf(i); endProvisional();
		members(emptied); assert(count < QUORUM || UNREADABLE == 2 || FENCE)
	:: else
	fi
}
#endif

/* Replica i answers invitation c, if that names this run. */
inline answer() {
	select (c : 0 .. candidacies - 1);
	if
	:: invitedView[c] > view[i] && invitedView[c] % N != i && voteHead[c * N + i] == NONE &&
	   (invitedRun[c * N + i] == boot[i] || MISTAKE == INVITE_ANY_RUN) &&
	   (invitedCold[c] || member[i] || MISTAKE == VOTE_BEFORE_REJOINING) &&
	   heedsExcuse(i) && (!(provisional & bitOf(i)) || mayVoteUnsaved(c)) ->
		d_step { withDeadlines(disown(i)); stepDown(i); vote(i); invitedRun[c * N + i] = boot[i] }
	:: else
	fi
}

/* Replica i starts again: on its own disk, an empty one, or an old copy. A minority of
   disks may be bad in any way. More may be, if all of those are empty. */
inline restart() {
	restarts++;
	withDeadlines(vouched[i] = 0; joinedBy[i] = 0);
	stepDown(i);
	if
	:: MISTAKE != TRUST_THE_DISK -> boot[i]++; member[i] = false
	:: else
	fi;
#if UNREADABLE
	readAgain();
#endif
#if UNREADABLE == 1
	if
	:: skip
	:: hide()
	fi;
#else
	members(emptied | aged | unchecked | (MISTAKE == UNREADABLE_IS_NOT_BAD -> 0 : provisional) | bitOf(i));
	if
	:: skip
#if UNREADABLE
	:: count < QUORUM || aged == 0 -> hide()
#endif
	:: UNCHECKED && count < QUORUM && damaged[i] == 0 ->
		select (e : 1 .. made);
		if
		:: (committed & bitOf(e)) && holds(head[i], e) -> damaged[i] = e; unchecked = unchecked | bitOf(i)
		:: else
		fi
	:: count < QUORUM || aged == 0 && !UNCHECKED -> emptied = emptied | bitOf(i); view[i] = 0; head[i] = 0; whole[i] = false; member[i] = false; named[i] = false
	:: FORK && count < QUORUM -> aged = aged | bitOf(i); view[i] = 0; head[i] = 0; whole[i] = false; named[i] = true
	:: count < QUORUM ->
		select (e : 1 .. made); /* any log at all, which is more than an old copy could hold */
		aged = aged | bitOf(i); head[i] = e; view[i] = viewOf[e]; whole[i] = true
	fi;
#endif
	if
	:: TRANSFERS && ((emptied | aged) & bitOf(i)) -> lost = lost | bitOf(i); skipped[i] = 0; known[i] = 0
	:: else
	fi;
	withFences(recalled[i] = (((emptied | aged) & bitOf(i)) -> 0 : recalled[i]));
	proved[i] = known[i]; fetching[i] = false
}

/* Replica i reaches the fork, which is entry 1, in its copy of the earlier lineup's log. That entry names the first runs. */
inline begin() {
	head[i] = 1;
	whole[i] = whole[i] || named[i] || MISTAKE == ANY_FOLDER_IS_WHOLE;
	if
	:: boot[i] == 1 || MISTAKE == ANY_RUN_IS_A_MEMBER -> boot[i] = 1; member[i] = true; whole[i] = true
	:: else
	fi
}

/* The operator names absent replicas, which may well be running out of reach. The replicas
   count the empty disks themselves. Only the operator can vouch that few enough are old. */
inline permit() {
	for (j : 0 .. N - 1) {
		if
		:: voters = voters | bitOf(j)
		:: skip
		fi
	};
	members(voters | emptied | aged | provisional);
	if
	:: voters != 0 && (aged == 0 || count < QUORUM) ->
		permitted = true;
		for (k : 0 .. N - 1) { permitRun[k] = ((voters >> k & 1) -> 0 : boot[k]) }
	:: else
	fi
}

/* The cold candidate i leaves out the absent, if its permit is for the runs that are up now. */
inline leaveOut() {
	e = permitted && invitedCold[c] && permitRun[i] != 0;
	for (k : 0 .. N - 1) { e = e && (permitRun[k] == 0 || permitRun[k] == boot[k] || MISTAKE == PERMIT_LATER_RUNS) };
	for (k : 0 .. N - 1) { invitedRun[c * N + k] = (e && permitRun[k] == 0 -> 0 : boot[k]) }
}

active proctype cluster() {
	/* The cluster has started cold, and all hold the entry that opened view 1. */
	d_step {
		viewOf[1] = 1; chain[1] = bitOf(1); opens = bitOf(1); cold = bitOf(1); committed = bitOf(1); counted = bitOf(1);
		for (k : 0 .. N - 1) {
			view[k] = 1; head[k] = 1; boot[k] = 1; standing[k] = NONE;
			admit(k, 1); join(k)
		};
		for (k : 0 .. CANDIDACIES * N - 1) { voteHead[k] = NONE };
		withDeadlines(madeBy[1] = 1);
		leading[1] = true;
#if FORK
		/* Or entry 1 is a committed fork, which none of them has reached yet. */
		viewOf[1] = 0; opens = 0; cold = 0; leading[1] = false;
		for (k : 0 .. N - 1) { view[k] = 0; head[k] = 0; member[k] = false; whole[k] = false; named[k] = true };
#endif
#if FENCE >= 2
		beginExcused();
#endif
#if FENCE == 3
		boot[0]++; member[0] = false; hide();
#endif
#if DEPOSED
		/* Replica 2 has opened view 2, on the votes of all but replica 1. */
		for (k : 0 .. N - 1) { view[k] = (k == 1 -> 1 : 2) };
		leading[2] = true; append(2); opens = opens | bitOf(2);
#endif
		k = 0
	};
	do
	:: atomic {
		select (i : 0 .. N - 1);
#if UNREADABLE
		/* A replica that can save nothing neither stands nor acknowledges. It votes in a cold start, and only its memory has that view. */
		if
		:: provisional & bitOf(i) -> giveUp(); goto done
		:: (provisional & bitOf(i)) && candidacies > 0 && made < ENTRIES -> answer(); goto done
		:: (provisional & bitOf(i)) && restarts < RESTARTS -> restart(); goto done
		:: else
		fi;
#endif
		/* Once the last entry is made, only following can still break the property. */
		if
		/* The primary takes a write, */
		:: leading[i] && made < ENTRIES -> d_step { append(i); withDeadlines(writes = writes | bitOf(made)) }
		/* or admits a run that has asked to rejoin. */
		:: leading[i] && made < ENTRIES ->
			select (j : 0 .. N - 1);
			e = true; withFences(mayAdmit());
			if
			:: e && runs[head[i] * N + j] != boot[j] -> d_step { withFences(renewIfFenced()); append(i); admit(j, boot[j]); acked[i * N + j] = 0 }
			:: else
			fi
#if FENCE
		/* It may fence the last replica at any time, though that is running, */
		:: leading[i] && made < ENTRIES && i != LAST && !fencedIn(head[i]) -> d_step { fence(); skip }
		/* and excuse it once the fence is committed. */
		:: leading[i] && made < ENTRIES && mayExcuse(head[i]) -> d_step { append(i); excused = excused | bitOf(made) }
#endif
		/* A replica follows a primary, whether or not that still leads. */
		:: select (t : 1 .. made); select (e : 1 .. t);
			if
			:: viewOf[t] > 0 && viewOf[t] >= view[i] && viewOf[t] % N != i && holds(t, e) ->
				withDeadlines(select (c : 0 .. 1); skip);
				d_step { withFences(noteLateEntry()); follow(); skip }
			:: else
			fi
		/* A replica stands in its next view, and invites the present run of each. */
		:: candidacies < CANDIDACIES && made < ENTRIES && (COLD || member[i]) && (!FORK || head[i] > 0 || MISTAKE == STAND_BEFORE_THE_FORK) ->
			c = candidacies; candidacies++;
			if
			:: COLD -> invitedCold[c] = true
			:: member[i]
			fi;
			invitedView[c] = view[i] + 1 + (i + N - (view[i] + 1) % N) % N;
			if
			:: c > 0 && invitedView[c - 1] >= invitedView[c] -> invitedView[c] = invitedView[c] + N /* it has heard of the last */
			:: skip
			fi;
			withFences(chooseExcuse());
			d_step {
				leaveOut();
				withFences(noteInvitation());
				withDeadlines(disown(i));
				stepDown(i); standing[i] = c; vote(i); skip
			};
		:: candidacies > 0 && made < ENTRIES -> answer()
		/* A candidate counts whichever votes have reached it. */
		:: standing[i] != NONE && made < ENTRIES ->
			for (j : 0 .. N - 1) {
				if
				:: voteHead[standing[i] * N + j] != NONE -> voters = voters | bitOf(j)
				:: j != i
				fi
			};
			skip; d_step { tally(); skip }
			if
			:: e ->
				withDeadlines(select (e : 1 .. made); skip; d_step { drop(); skip });
				d_step { openView(); skip }
			:: else
			fi
		:: FORK && (head[i] == 0 || MISTAKE == BEGIN_AGAIN && !leading[i]) -> d_step { begin(); skip }
		/* A replica hears, from a peer or from a later log, that the fork names its folder. */
		:: FORK && named[i] -> whole[i] = true
		:: WITHOUT && !permitted && candidacies < CANDIDACIES && made < ENTRIES -> permit()
		:: restarts < RESTARTS && (made < ENTRIES || UNCHECKED) -> restart()
		/* A replica finds its damaged entry, and mends it. */
		:: damaged[i] != 0 -> damaged[i] = 0; unchecked = unchecked & ~bitOf(i)
#if DEADLINES
		/* The primary commits an entry of its view, */
		:: leading[i] ->
			select (e : 1 .. made);
			if
			:: viewOf[e] == view[i] && before(vouched[i], e) -> d_step { j = i; commit(); skip }
			:: else
			fi
		/* or resigns. */
		:: leading[i] && made < ENTRIES -> d_step { disown(i); stepDown(i); skip }
		/* dropFromEndedView: a replica drops entries without waiting for the next view. */
		:: !leading[i] && viewOf[head[i]] == view[i] && made < ENTRIES -> select (e : 1 .. made); skip; d_step { drop(); skip }
#endif
#if TRANSFERS
		/* A replica hears that what it has proved is committed. */
		:: committed & bitOf(proved[i]) -> known[i] = proved[i]
		/* Retention releases entries. */
		:: i == 0 ->
			select (e : 1 .. made);
			released = ((committed & bitOf(e)) && !holds(released, e) -> e : released)
		:: transfers < TRANSFERS && !fetching[i] && !leading[i] ->
			select (t : 1 .. made); select (e : 1 .. t);
			beginTransfer()
		/* The checkpoint's source has heard that entry t is committed, and is in no later view than the replica. */
		:: fetching[i] && standing[i] == NONE ->
			select (t : 1 .. made); select (e : 1 .. t);
			if
			:: (counted & bitOf(t)) && holds(t, e) && !holds(head[i], e) && viewOf[t] <= view[i] -> install()
			:: else
			fi
#endif
		fi;
#if TRANSFERS
		skip; d_step { countCopies(); skip };
#endif
#if UNCHECKED
		skip; d_step { findGoodCopies(); skip };
#endif
done:		skip;
#if FENCE && UNREADABLE == 1
		d_step { checkStartable(); skip };
#endif
		i = 0; j = 0; k = 0; e = 0; t = 0; c = 0; count = 0; voters = 0
	};
	od
}
