/* Elections, commits and recovery, as src/tallyhouse/consensus does them. See README.md.
 *
 * Logs are paths in one tree of entries, so a log is the number of its last entry. A set of entries or
 * of ballots is a bit mask. Nothing refers to a replica by its number, so the replicas can be sorted
 * after every step, and states that differ only by names are stored once.
 *
 * Bounds: N replicas, ELECTIONS (up to 3), ENTRIES (up to 6), FAULTS (reboots and lost disks).
 * Each NO_... takes one rule out.
 */

#define EMPTY 0 /* the log of an empty disk, which seats nobody */
#define FOUNDED 1 /* the entry that seats everyone, committed in term 1 by ballot 1 */
#define LAST_ENTRY (FOUNDED + ENTRIES)
#define LAST_BALLOT (1 + ELECTIONS)
#define MAJORITY (N / 2 + 1)
#ifndef MAX_BAD
#define MAX_BAD (N / 2)
#endif

#define BIT(k) (1 << (k))
#define HAS(set, k) (((set) >> (k)) & 1)
#define ADD(set, k) set = set | BIT(k)
#define DROP(set, k) set = set & ~BIT(k)
#if N == 3
#define COUNT(f, k) (HAS(r[0].f, k) + HAS(r[1].f, k) + HAS(r[2].f, k))
#else
#define COUNT(f, k) (HAS(r[0].f, k) + HAS(r[1].f, k) + HAS(r[2].f, k) + HAS(r[3].f, k) + HAS(r[4].f, k))
#endif

typedef Replica {
    byte term, vote, log; /* on disk; the vote is a ballot */
    byte runs; /* the ballot that it stands in or leads by */
    byte seated; /* entries whose membership seats its present identity */
    byte vacant; /* entries whose membership leaves its seat vacant */
    byte acked; /* entries that it acknowledged from a seat */
    byte held; /* entries that it has told others that it holds, from a seat of that entry's membership */
    byte present; /* ballots that will count its present identity toward everyone */
    byte seat_vote, any_vote; /* ballots that it granted: from a seat, and toward everyone */
    bit bad; /* its disk was old or empty, and it does not yet hold a committed entry that seats it */
    bit silent; /* NO_NEW_IDENTITY only: it abstains until a leader has brought it level */
    byte orphan /* NO_ADDRESSEE only: the ballot of its earlier identity, whose votes are on their way */
}
typedef Entry {
    byte term;
    byte path; /* the entries of the log that ends here */
    bit unanimous
}
typedef Ballot {
    byte term;
    byte head; /* the candidate's log, and then the leader's, synced or not */
    bit won;
    bit open; /* its candidate still stands or leads */
    byte commit;
    byte barrier /* the entry that must commit before the membership may change */
}

Replica r[N];
Entry entry[8];
Ballot ballot[5];
byte entries = FOUNDED, ballots = 1, faults;
byte committed = BIT(FOUNDED);
bit started;
hidden int i, j, swap;

#define me r[_pid]
#define HOLDS(log, e) HAS(entry[log].path, e)
#define AT_LEAST(x, y) (entry[x].term > entry[y].term || entry[x].term == entry[y].term && x >= y)
#define QUORUM(e) (entry[e].unanimous -> N : MAJORITY)
#define mine ballot[me.runs]
#define LEADS(b) (ballot[b].open && ballot[b].won)
#define ROOM (entries < LAST_ENTRY) /* without it nobody can win, and votes and restarts only hinder commits */
#define MAY_CHANGE(b) (LEADS(b) && ROOM && ballot[b].commit >= ballot[b].barrier)

/* Steps that the actions share */

inline close_ballot(b) {
    for (i : 0 .. N - 1) {
        DROP(r[i].present, b);
        DROP(r[i].seat_vote, b);
#ifndef NO_ADDRESSEE
        DROP(r[i].any_vote, b);
#endif
    }
}

inline step_down() {
    if
    :: me.runs ->
        close_ballot(me.runs);
        for (j : FOUNDED .. entries) {
            for (i : 0 .. N - 1) {
                r[i].acked = (mine.won && entry[j].term == mine.term -> r[i].acked & ~BIT(j) : r[i].acked)
            }
        }
        mine.head = (mine.won -> mine.head : EMPTY);
        mine.open = 0; mine.commit = 0; mine.barrier = 0; me.runs = 0
    :: else
    fi
}

/* A new entry keeps the membership of the one before it. */
inline append(b) {
    entries++;
    entry[entries].term = ballot[b].term;
    entry[entries].path = entry[ballot[b].head].path | BIT(entries);
    entry[entries].unanimous = entry[ballot[b].head].unanimous;
    for (i : 0 .. N - 1) {
        r[i].seated = r[i].seated | HAS(r[i].seated, ballot[b].head) << entries;
        r[i].vacant = r[i].vacant | HAS(r[i].vacant, ballot[b].head) << entries
    }
    ballot[b].head = entries
}

inline take_office() {
    close_ballot(me.runs);
#ifndef LOSS_ONLY
    for (i : 1 .. ballots) { assert(!(ballot[i].won && ballot[i].term == mine.term)) }
#endif
    mine.won = 1;
    mine.barrier = entries
}

inline new_identity() {
    me.seated = 0;
    me.present = 0
}

/* Election.stand. The pre-vote before it tells the candidate everyone's identity: the roll. */
#define MAY_STAND(t) (ROOM && ballots < LAST_BALLOT && t <= LAST_BALLOT && t > me.term)
inline stand(t) {
    step_down();
    ballots++;
    me.term = t; me.vote = ballots; me.runs = ballots;
    mine.term = t; mine.head = me.log; mine.open = 1;
    for (i : 0 .. N - 1) {
        ADD(r[i].present, ballots);
#ifdef NO_ADDRESSEE
        r[i].any_vote = r[i].any_vote | (ballot[me.orphan].term == t && HAS(r[i].any_vote, me.orphan)) << ballots
#endif
    }
    count_vote(ballots)
}

/* Election.answer, at any time after the request was sent. */
#define MAY_GRANT(b) (ROOM && ballot[b].open && !ballot[b].won && me.runs != b && AT_LEAST(ballot[b].head, me.log) \
    && (me.term < ballot[b].term || me.term == ballot[b].term && (me.vote == 0 || me.vote == b)))
inline grant(b) {
    step_down();
    me.term = ballot[b].term; me.vote = b;
    count_vote(b)
}

inline count_vote(b) {
#ifdef NO_ROLL
    ADD(me.present, b);
#endif
    me.any_vote = me.any_vote | me.present & BIT(b);
    me.seat_vote = me.seat_vote | (HAS(me.seated, ballot[b].head) && !me.silent) << b
}

/* Ballot.winner */
#define MAY_WIN (me.runs && !mine.won && ROOM)
#define HAS_QUORUM (HAS(me.seat_vote, me.runs) && COUNT(seat_vote, me.runs) >= QUORUM(mine.head))
#ifdef NO_WAIT
#define HAS_EVERYONE (COUNT(any_vote, me.runs) >= MAJORITY)
#else
#define HAS_EVERYONE (COUNT(any_vote, me.runs) == N)
#endif
inline recover() {
    append(me.runs);
#ifndef NO_UNANIMITY
    entry[entries].unanimous = 1;
#endif
    for (i : 0 .. N - 1) {
        DROP(r[i].vacant, entries);
        DROP(r[i].seated, entries);
        r[i].seated = r[i].seated | HAS(r[i].present, me.runs) << entries
    }
    take_office()
}

/* Follower.append: any part of any leader's log, however late. A leader syncs its own log this way too. */
#define ACKS(b, e) (ballot[b].open && entry[e].term == ballot[b].term && e > ballot[b].commit \
    && HAS(me.seated, ballot[b].head) && (!me.silent || e == ballot[b].head))
#ifdef NO_OWN_TERM
#define IS_OWN(b, e) 1
#else
#define IS_OWN(b, e) (entry[e].term == ballot[b].term)
#endif
#ifdef NO_SEAT
#define IS_SEATED(e) 1
#else
#define IS_SEATED(e) HAS(me.seated, e)
#endif
#define TELLS(b, e) (IS_OWN(b, e) && IS_SEATED(e) && !me.silent && !HAS(committed, e))
#define MAY_TAKE(b, e) (ballot[b].won && me.term <= ballot[b].term && HOLDS(ballot[b].head, e) \
    && (!HOLDS(me.log, e) || ACKS(b, e) && !HAS(me.acked, e) || TELLS(b, e) && !HAS(me.held, e)))
inline take(b, e) {
    if
    :: me.runs != b -> step_down()
    :: else
    fi;
    me.vote = (me.term == ballot[b].term -> me.vote : 0);
    me.term = ballot[b].term;
    me.log = (HOLDS(me.log, e) -> me.log : e);
    for (i : FOUNDED .. e) { me.acked = me.acked | (HOLDS(e, i) && ACKS(b, i)) << i }
    for (i : FOUNDED .. e) { me.held = me.held | (HOLDS(e, i) && TELLS(b, i)) << i }
    me.silent = me.silent && e != ballot[b].head
}

/* Leader._commit, at any time after the acknowledgements were sent, or after a follower applied the entry. */
#define MAY_COMMIT(e) (LEADS(me.runs) && entry[e].term == mine.term \
    && (COUNT(acked, e) >= QUORUM(mine.head) || HAS(committed, e) && e > mine.commit))
inline confirm(e) {
    ADD(committed, e);
    mine.commit = e;
    for (i : 0 .. N - 1) { r[i].acked = r[i].acked & ~entry[e].path }
#ifdef WITNESS
    assert(!(entry[e].unanimous && faults == FAULTS && COUNT(bad, 0) == MAX_BAD))
#endif
}

/* next_membership. A late message can make a leader vacate any seat but its own. */
#define MAY_RESEAT(b) (MAY_CHANGE(b) && me.runs != b && !entry[ballot[b].head].unanimous)
inline reseat(b) {
    append(b);
    ballot[b].barrier = entries;
    for (i : FOUNDED .. entries) { me.acked = (entry[i].term == ballot[b].term -> me.acked & ~BIT(i) : me.acked) }
#ifdef NO_VACANCY
    ADD(me.seated, entries)
#else
    if
    :: HAS(me.vacant, entries) -> DROP(me.vacant, entries); ADD(me.seated, entries)
    :: else -> ADD(me.vacant, entries); DROP(me.seated, entries)
    fi
#endif
}

/* Every old disk is an empty one that has since taken late messages. Nobody is told of the loss. */
#define MAY_LOSE_DISK (faults < FAULTS && (me.bad || COUNT(bad, 0) < MAX_BAD))
inline lose_disk() {
#ifdef NO_ADDRESSEE
    me.orphan = me.runs;
#endif
    step_down();
    faults++;
    me.term = 0; me.vote = 0; me.log = EMPTY; me.bad = 1;
#if defined(NO_NEW_IDENTITY)
    me.silent = 1
#elif !defined(NO_MARK)
    new_identity()
#endif
}

/* After every step */

/* Holders.commit. Whoever first could have heard from a quorum applies the entry, however old their word is. */
inline learn() {
    for (j : FOUNDED .. entries) {
        committed = committed | (COUNT(held, j) >= QUORUM(j)) << j;
        for (i : 0 .. N - 1) { r[i].held = r[i].held & ~(committed & BIT(j)) }
    }
    skip
}

inline check() {
    for (i : FOUNDED .. entries) {
        for (j : FOUNDED .. entries) {
            /* No leader of the same or a later term puts something else in a committed entry's place. */
            assert(!HAS(committed, i) || entry[j].term < entry[i].term || HOLDS(j, i) || HOLDS(i, j))
        }
    }
    j = 0;
    for (i : 0 .. N - 1) { j = j | entry[r[i].log].path }
    assert((committed & ~j) == 0) /* every committed entry is on a disk */
}

inline note_repairs() {
#if !defined(NO_NEW_IDENTITY) && !defined(NO_MARK)
    for (i : 0 .. N - 1) { r[i].bad = r[i].bad && !(entry[r[i].log].path & committed & r[i].seated) }
#else
    skip
#endif
}

/* Clear what can no longer matter, so that fewer states differ. */
inline forget() {
    swap = ballots < LAST_BALLOT;
    for (j : 2 .. ballots) {
        if
        :: ballot[j].open && !ballot[j].won && ROOM -> swap = 1
        :: ballot[j].open && !ballot[j].won && !ROOM ->
            close_ballot(j);
            ballot[j].open = 0; ballot[j].head = EMPTY;
            for (i : 0 .. N - 1) { r[i].runs = (r[i].runs == j -> 0 : r[i].runs) }
        :: else
        fi;
#ifndef NO_ADDRESSEE
        ballot[j].term = (ballot[j].open || ballot[j].won -> ballot[j].term : 0)
#endif
    }
    for (i : 0 .. N - 1) { r[i].vote = (ROOM && swap && r[i].term > 1 -> r[i].vote : 0) }
}

#define HIGH(x) (x.runs << 26 | x.term << 23 | x.vote << 20 | x.log << 17 | x.bad << 16 | x.seated << 8 | x.vacant)
#define LOW(x) (x.held << 23 | x.acked << 15 | x.present << 10 | x.seat_vote << 5 | x.any_vote)
#define left r[j - 1]
#define right r[j]
#define SWAP(f) swap = left.f; left.f = right.f; right.f = swap
inline sort() {
    for (i : 1 .. N - 1) {
        j = i;
        do
        :: j > 0 && (HIGH(left) < HIGH(right) || HIGH(left) == HIGH(right) && LOW(left) < LOW(right)) ->
            SWAP(term); SWAP(vote); SWAP(log); SWAP(runs); SWAP(seated); SWAP(vacant); SWAP(acked); SWAP(held);
            SWAP(present); SWAP(seat_vote); SWAP(any_vote); SWAP(bad); SWAP(silent); SWAP(orphan);
            j--
        :: else -> break
        od
    }
    skip
}

#define WHEN(guard, action) :: d_step { guard -> action; skip }
#define STAND(t) WHEN(MAY_STAND(t), stand(t))
#define COMMIT(e) WHEN(MAY_COMMIT(e), confirm(e))
#define TAKE(b, e) WHEN(MAY_TAKE(b, e), take(b, e))
#define IN_BALLOT(b) WHEN(MAY_GRANT(b), grant(b)) WHEN(MAY_RESEAT(b), reseat(b)) \
    TAKE(b, 1) TAKE(b, 2) TAKE(b, 3) TAKE(b, 4) TAKE(b, 5) TAKE(b, 6) TAKE(b, 7)

active [N] proctype replica() {
    do
    :: atomic {
        started ->
        if
        STAND(2) STAND(3) STAND(4)
        IN_BALLOT(1) IN_BALLOT(2) IN_BALLOT(3) IN_BALLOT(4)
        COMMIT(2) COMMIT(3) COMMIT(4) COMMIT(5) COMMIT(6) COMMIT(7)
        WHEN(MAY_WIN && HAS_QUORUM, append(me.runs); take_office())
        WHEN(MAY_WIN && HAS_EVERYONE, recover())
        WHEN(MAY_CHANGE(me.runs) && entry[mine.head].unanimous,
             append(me.runs); entry[entries].unanimous = 0; mine.barrier = entries)
        WHEN(LEADS(me.runs) && mine.commit && ROOM, append(me.runs)) /* a seal */
        WHEN(ROOM && me.runs, step_down()) /* a crash, and a restart that the mark proves */
        WHEN(ROOM && faults < FAULTS, step_down(); faults++; new_identity()) /* a reboot, on its own disk */
        WHEN(MAY_LOSE_DISK, lose_disk())
#ifdef NO_FENCE
        WHEN(MAY_GRANT(2), ADD(me.any_vote, 2)) /* it reports its log, and goes on in its old term */
#endif
        :: else
        fi;
        d_step { learn(); check(); note_repairs(); forget(); sort() }
    }
    od
}

init {
    d_step {
        entry[FOUNDED].term = 1; entry[FOUNDED].path = BIT(FOUNDED);
        ballot[1].term = 1; ballot[1].head = FOUNDED; ballot[1].won = 1; ballot[1].open = 1;
        ballot[1].commit = FOUNDED; ballot[1].barrier = FOUNDED;
        for (i : 0 .. N - 1) { r[i].term = 1; r[i].log = FOUNDED; r[i].seated = BIT(FOUNDED) }
        r[0].runs = 1;
        started = 1
    }
}
