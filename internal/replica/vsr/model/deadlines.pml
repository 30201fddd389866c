/*
 * The rules of vsr/deadline.go, by which replicas drop entries that were never committed.
 * rejoin.pml includes this file if DEADLINES is set, and its properties must still hold.
 * A third is that no replica drops a write which the write's own view has committed.
 *
 * No clock is modelled, since none may matter to safety. Every write may have a deadline
 * that has passed. So a backup may hold back any acknowledgement, a primary may give up its
 * view though a quorum has acknowledged, and any drop that the rules allow may happen or not.
 * No replica remembers its commit point when it drops, as after a restart.
 */

/* Each of these must make the check fail. */
#define ONE_WITNESS_TOO_FEW       13
#define WITNESS_BEFORE_REJOINING  14
#define PRIMARY_DOES_NOT_VOUCH    15
#define ANY_RUN_DISOWNS           16
#define LATER_RUN_DISOWNS         17
#define DROP_BEFORE_THE_VIEW_ENDS 18
#define JUDGE_THE_WRITE_ALONE     19

byte writes;                  /* bit e: it is a write, and so may have a deadline */
byte madeBy[ENTRIES + 1];     /* the run of its view's primary that made it */
byte disowned;                /* bit e: that run has left the view without committing it */

/* In a replica's memory. */
byte vouched[N];              /* the last entry that it has acknowledged or committed */
byte joinedBy[N];             /* the entry that admitted this run */

byte voteVouched[CANDIDACIES * N]; /* the testimony in a vote, or 0 for none */

/* Scratch, which is zero between steps. */
byte maker, witnesses, newest, spared;
bool refuted;

#define testimony(r) \
	(!member[r] -> (MISTAKE == WITNESS_BEFORE_REJOINING -> 1 : 0) : \
	(before(vouched[r], joinedBy[r]) -> joinedBy[r] : vouched[r]))

/* The primary r leaves its view, and its beats show how far it committed. */
inline disown(r) {
	for (k : 1 .. made) {
		disowned = disowned | (leading[r] && viewOf[k] == view[r] && before(vouched[r], k) -> bitOf(k) : 0)
	};
}

/* Sets newest to the entry whose roster has the latest run of replica r, among the logs of i and of the voters. */
inline newestRoster(r) {
	newest = head[i];
	for (k : 0 .. N - 1) {
		newest = ((voters >> k & 1) && before(since[newest * N + r], since[voteHead[c * N + k] * N + r]) -> voteHead[c * N + k] : newest)
	};
}

/* neverCommitted: sets refuted if replica i, with the votes of the voters, has proof against entry t. */
inline judge() {
	maker = viewOf[t] % N; witnesses = 0; refuted = false;
	for (j : 0 .. N - 1) {
		newestRoster(j);
		if
		:: (voters >> j & 1) && voteVouched[c * N + j] != 0 && before(voteVouched[c * N + j], t) &&
		   (invitedRun[c * N + j] == runs[newest * N + j] || MISTAKE == WITNESS_BEFORE_REJOINING) ->
			witnesses++;
			refuted = refuted || j == maker && viewOf[voteVouched[c * N + j]] == viewOf[t]
		:: else
		fi
	};
	refuted = refuted || witnesses >= QUORUM - (MISTAKE == ONE_WITNESS_TOO_FEW);

	/* The word of the run that the log names. Any run but the entry's maker may say anything of it. */
	newest = head[i];
	if
	:: MISTAKE == LATER_RUN_DISOWNS -> newestRoster(maker)
	:: else
	fi;
	if
	:: MISTAKE == ANY_RUN_DISOWNS && boot[maker] != madeBy[t] -> refuted = true
	:: else ->
		refuted = refuted || before(since[newest * N + maker], t) &&
			(runs[newest * N + maker] != madeBy[t] || (disowned & bitOf(t)) || MISTAKE == DROP_BEFORE_THE_VIEW_ENDS && !(committed & bitOf(t)))
	fi;

	/* Replicas are members by a cold opening before it is committed. */
	for (j : 0 .. N - 1) {
		newestRoster(j);
		newest = since[newest * N + j];
		refuted = refuted && !((cold & bitOf(newest)) && !before(newest, t))
	};
}

/* dropUncommitted: replica i cuts its log before the write e, if it has proof against that and every entry after it. */
inline drop() {
	spared = !(writes & bitOf(e)) || !holds(head[i], e);
	for (t : 1 .. made) {
		if
		:: !spared && holds(head[i], t) && holds(t, e) && (t == e || MISTAKE != JUDGE_THE_WRITE_ALONE) -> judge(); spared = !refuted
		:: else
		fi
	};
	for (t : 1 .. made) {
		assert(spared || !(counted & bitOf(t)) || viewOf[t] != viewOf[e] || !holds(t, e))
	};
	for (t : 1 .. made) {
		head[i] = (!spared && chain[t] == (chain[e] & ~bitOf(e)) -> t : head[i])
	};
	maker = 0; witnesses = 0; newest = 0; spared = 0; refuted = false
}
