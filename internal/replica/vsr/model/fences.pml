/*
 * Fences, for rejoin.pml. They are in vsr/fence.go and vsr/absence.go, and docs/internals/replication.md has the rules.
 *
 * A primary fences a replica by logging a roster that names no run of it. Once that is committed, later entries excuse
 * the replica, and a cold start need not wait for it. Only the last replica is ever fenced here.
 *
 * Whether a replica works decides only when it is fenced, invited or named by an operator. Here each of those may
 * happen at any time, beside a primary too, and so may a cold start. Two rules are more than timing: who may give up
 * an unreadable disk beside an excuse, and when the excused replica is readmitted.
 */

/* Each of these must make the check fail. */
#define EXCUSE_AT_ONCE          40
#define FORGET_THE_RECALL       41
#define COUNT_THE_FENCED        42
#define READMIT_THE_SAME_RUN    43
#define RECALL_UNSAVED          44
#define EXCUSE_UNSAVED          45
#define EXCUSE_BESIDE_A_PERMIT  46
#define FORGIVE_THE_ABSENT      47
#define READMIT_WITHOUT_QUORUM  48
#define RELY_ON_THE_EXCUSED     49

#define LAST (N - 1)

byte excused;                    /* bit e: entry e excuses the last replica */
byte recalled[N];                /* on disk: the last view whose cold start named the last replica, and had this one's vote */
byte hiddenRecall[N];
byte missed[N];                  /* the view of a start that an operator made without it while a fence may have stood */
byte invitedExcuse[CANDIDACIES]; /* the view of the candidate's last entry, if it goes without the last replica on that entry's excuse */
bool invitedFenced[CANDIDACIES]; /* by the candidate's log, a fence may still stand */
bool untimely;                   /* see checkStartable */

#define fencedIn(e)       (runs[(e) * N + LAST] == 0)
#define mayExcuse(e)      (fencedIn(e) && !(excused & bitOf(e)) && (committed & bitOf(since[(e) * N + LAST])))
#define isExcused(c, r)   ((r) == LAST && invitedExcuse[c] != 0)
#define countsFenced(r)   (MISTAKE == COUNT_THE_FENCED && (r) == LAST)
/* A voter refuses an excuse that is older than a cold start which may have ended it. */
#define heedsExcuse(r)    (invitedExcuse[c] == 0 || recalled[r] <= invitedExcuse[c])
/* While a fence may stand, any one of the other disks may have to speak for all in the next cold start. So each must remember this one. */
#define mayVoteUnsaved(c) (!invitedFenced[c] || MISTAKE == (invitedExcuse[c] != 0 -> EXCUSE_UNSAVED : RECALL_UNSAVED))

inline inheritExcuse(r) { excused = excused | (excused >> head[r] & 1) << made }

inline endExcuse(r) { excused = (r == LAST && !fencedIn(made) -> excused & ~bitOf(made) : excused) }

/* A cold opening carries over only the excuse that its start has used. */
inline keepUsedExcuse() { excused = (invitedExcuse[c] == 0 -> excused & ~bitOf(made) : excused) }

inline recall(r) {
	recalled[r] = (r != LAST && invitedCold[c] && invitedRun[c * N + LAST] != 0 && MISTAKE != FORGET_THE_RECALL -> view[r] : recalled[r])
}

inline stayOld(r) { aged = aged | (view[r] < missed[r]) << r }

inline fence() {
	append(i); admit(LAST, 0); acked[i * N + LAST] = 0;
	excused = excused | (MISTAKE == EXCUSE_AT_ONCE) << made
}

/* The fenced replica j asks the primary i to admit it under a new boot id. Its old run could acknowledge its own admission. */
inline renewIfFenced() {
	if
	:: runs[head[i] * N + j] == 0 && MISTAKE != READMIT_THE_SAME_RUN -> stepDown(j); boot[j]++; member[j] = false
	:: else
	fi
}

/* Sets t to whether the newest log of the other replicas excuses the last one, and none of them has recalled it since. */
inline findExcuse() {
	t = head[0];
	for (k : 1 .. LAST - 1) { t = (before(t, head[k]) -> head[k] : t) };
	for (k : 0 .. LAST - 1) { t = (recalled[k] > viewOf[t] -> 0 : t) };
	t = excused >> t & 1
}

/* Beside an excuse, replica i counts the whole disks among the others, which have every commit since the fence. The excused
   replica stands for one more, unless there are none. What i would keep, which is the log through entry e, may end the excuse. */
inline countBesideExcuse() {
	head[i] = e; findExcuse(); head[i] = 0;
	if
	:: t && i != LAST -> count = (count > whole[LAST] || MISTAKE == RELY_ON_THE_EXCUSED && whole[LAST] -> count + !whole[LAST] + (count == whole[LAST]) : 0)
	:: else
	fi
}

/* Sets e to whether the primary i may admit replica j. It ends an excuse only while its members are a quorum. */
inline mayAdmit() {
	for (k : 0 .. LAST - 1) { count = count + (member[k] && view[k] == view[i]) };
	e = j != LAST || !(excused & bitOf(head[i])) || count >= QUORUM || MISTAKE == READMIT_WITHOUT_QUORUM || UNREADABLE != 1
}

/* Replica i is about to take entry e from the primary that made entry t. */
inline noteLateEntry() { untimely = untimely || UNREADABLE == 1 && !leading[viewOf[t] % N] && !fencedIn(e) }

/* Once read errors have passed, a cold start is possible. That is about progress, so it leaves out two things that the model allows and
   the code's timers do not: a cold start that invites an excused replica for no reason, and a readmission that arrives seconds after its primary's end. */
inline checkStartable() {
	findExcuse();
	members(emptied & ~(t << LAST));
	assert(count < QUORUM || provisional != 0 || untimely)
}

/* The candidate i may go without a replica that its log excuses. */
inline chooseExcuse() {
	if
	:: invitedCold[c] && i != LAST && (excused & bitOf(head[i])) && recalled[i] <= viewOf[head[i]] -> invitedExcuse[c] = viewOf[head[i]]
	:: skip
	fi
}

/* A fence may stand if the candidate's log has it in force at its last committed entry, or at any later one.
   A start with an operator's permit then uses no excuse, and any other replica that it leaves out has an old disk until it follows that start. */
inline noteInvitation() {
	e = false;
	for (k : 1 .. made) { e = (!holds(head[i], k) -> e : fencedIn(k) || e && !(committed & bitOf(k))) };
	invitedFenced[c] = UNREADABLE && e && invitedCold[c];
	for (k : 0 .. LAST - 1) {
		if
		:: invitedRun[c * N + k] == 0 ->
			invitedExcuse[c] = (MISTAKE == EXCUSE_BESIDE_A_PERMIT -> invitedExcuse[c] : 0);
			t = t | (e && MISTAKE != FORGIVE_THE_ABSENT && MISTAKE != EXCUSE_BESIDE_A_PERMIT) << k
		:: else
		fi
	};
	members(t | emptied | aged | provisional);
	if
	:: t != 0 && count >= QUORUM -> for (k : 0 .. N - 1) { invitedRun[c * N + k] = boot[k] } /* that would be too many bad disks */
	:: else -> aged = aged | t; for (k : 0 .. LAST - 1) { missed[k] = ((t >> k & 1) -> invitedView[c] : missed[k]) }
	fi;
	invitedRun[c * N + LAST] = (invitedExcuse[c] != 0 -> 0 : invitedRun[c * N + LAST]);
	untimely = untimely || UNREADABLE == 1 && invitedCold[c] && invitedExcuse[c] == 0
}

/* Entry 2 stands for a committed fence and its excuse. The last replica runs on, and knows of neither. */
inline beginExcused() {
	append(1); admit(LAST, 0); excused = bitOf(2); committed = chain[2]; counted = committed;
	for (k : 0 .. N - 2) { head[k] = 2 }
}
