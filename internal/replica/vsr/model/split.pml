/*
 * A model of splits, for Spin. scripts/check-model runs it.
 *
 * Each group's log is taken as one committed sequence: rejoin.pml, with FORK set, shows that a new lineup gives that.
 * This model has what a split adds. Two operators each split one of two groups, and may call that off. Every command
 * may be logged late and more than once. Group 1's split moves one gateway, which retries one write through an edge.
 *
 * It checks that the write runs at most once, that no two children take one index, that the gateway is never given
 * a commit number which its owner lacks, that a child's log is its parent's through the fork and no further, and that a
 * child can get that log for as long as it may lose its own copy. It leaves out readers, restores and pruning.
 */

#define NONE 0
#define CHECK_AT_INTAKE 1   /* ownership is checked when a request is taken, and not when it is applied */
#define LEND_BEYOND_FORK 2
#define NUMBER_BEFORE_MAP 3 /* an edge hears of commit numbers before it hears of the split */
#define TRIM_AT_ONCE 4      /* the parent does not wait for the child to serve */
#define CALL_OFF_LATE 5     /* calling off succeeds after the fork */
#define NO_TURNS 6
#define END_TURN_FIRST 7    /* a turn ends before the parent has called the split off */
#ifndef MISTAKE
#define MISTAKE NONE
#endif
#ifndef ENTRIES
#define ENTRIES 4
#endif

mtype = { WRITE, FORK, OTHER, unplanned, planned, forked, off };

/* By parent. */
mtype plan[2] = unplanned;
byte version[2];   /* the number of splits that its operator took the cluster to have, plus 1; 0 before it has asked */
bool granted[2];   /* group 0 has accepted the plan */
bool unwanted[2], toldOff[2];

byte turn, turnVersion; /* in group 0's log: the parent plus 1, or 0 */
byte splits;            /* that have happened */

/* Group 1's log, and its child's copy. */
mtype log[ENTRIES];
byte length, forkAt, copied;
bool trimmed, serving, settled;
byte childLength;
bool ranInParent, ranInChild, childKnows; /* childKnows: the child's table has the write */

/* The edge, and the gateway. */
byte heard, since;
bool edgeKnows, sentToParent, taken, sentToChild;

inline append(kind) {
	log[length] = kind;
	length++
}

#define room (length < ENTRIES)
#define lendable (MISTAKE != LEND_BEYOND_FORK && forkAt -> forkAt : length)

inline operate(p) {
	if
	:: !version[p] -> version[p] = splits + 1
	:: version[p] && !unwanted[p] -> unwanted[p] = true
	:: version[p] && (MISTAKE == NO_TURNS || version[p] > turnVersion || version[p] == turnVersion && (!turn || turn == p + 1)) ->
		turn = p + 1; turnVersion = version[p]; granted[p] = true
	:: granted[p] && plan[p] == unplanned -> plan[p] = planned
	:: unwanted[p] && plan[p] != forked -> plan[p] = off; toldOff[p] = true
	:: unwanted[p] && MISTAKE == CALL_OFF_LATE && plan[p] == forked -> toldOff[p] = true
	:: (toldOff[p] || MISTAKE == END_TURN_FIRST && unwanted[p]) && turn == p + 1 -> turn = 0
	:: plan[p] == planned && (p == 0 || room) ->
		plan[p] = forked;
		splits++;
		assert(version[p] == splits);
		if
		:: p == 1 -> append(FORK); forkAt = length
		:: else
		fi
	fi
}

active proctype world() {
end:
	do
	:: atomic { operate(0) }
	:: atomic { operate(1) }

	/* The parent. */
	:: atomic { room -> append(OTHER) }
	:: atomic { sentToParent && !(MISTAKE == CHECK_AT_INTAKE && forkAt) -> taken = true }
	:: atomic { taken && room -> append(WRITE); ranInParent = ranInParent || !forkAt || MISTAKE == CHECK_AT_INTAKE }
	:: atomic { serving -> settled = true }
	:: atomic { forkAt && (settled || MISTAKE == TRIM_AT_ONCE) -> trimmed = true }

	/* The child. Until it has committed an entry, it may lose every copy. */
	:: atomic { !serving && copied < lendable ->
		assert(!trimmed);
		childKnows = childKnows || log[copied] == WRITE;
		copied++
	}
	:: atomic { !serving -> copied = 0; childKnows = false }
	:: atomic { !serving && forkAt && copied >= forkAt -> assert(copied == forkAt); serving = true; childLength = copied }
	:: atomic { serving && sentToChild ->
		assert(since <= childLength);
		ranInChild = ranInChild || !childKnows;
		childKnows = true
	}

	/* The edge hears from a replica that may lag, and greets the gateway with its owner's number. */
	:: atomic { heard < length -> heard++; edgeKnows = edgeKnows || forkAt && heard >= forkAt && MISTAKE != NUMBER_BEFORE_MAP }
	:: atomic { forkAt -> edgeKnows = true }
	:: atomic { !sentToParent && !sentToChild -> since = (edgeKnows && heard > forkAt -> forkAt : heard) }
	:: atomic { !edgeKnows -> sentToParent = true }
	:: atomic { edgeKnows -> sentToChild = true }

	:: assert(!(ranInParent && ranInChild))
	od
}
