/* A gateway's work for each relayed worker, task and result. _relays.pyi describes the functions. */

#include "../../wire/boxes.h"
#include "../../wire/mesh.h"
#include "../offers.h"
#include "../routes.h"
#include "../tickets.h"

#include <math.h>
#include <stdbool.h>

#define LINK_WORKERS 4096
#define FRAME_BYTES (4 << 20)
#define USUAL_READ_BYTES (256 << 10)
#define TELL_TAKEN_BYTES (256 << 10) /* of bulky values, that are worth a pulse of their own */
#define LONGEST_TRANSIT_S 0.5
#define LATE_S 0.3 /* past a promise. One that is kept little later takes live workers out of the count. */
#define HELD_UP_S 0.05 /* in the network, beyond the usual, which shows a queue or a loss, */
#define CUT_OFF_S 1.5 /* up to this. Later frames are from a machine that was cut off or frozen. */
#define TRANSIT_GAIN 0.002 /* of a longer round trip. A shorter one is believed at once. */
#define LEAD_RISE_S 0.0004 /* for a STATE that was sent in time, and missed a read, */
#define LEAD_FALL_S 0.00002 /* and for any other */

typedef struct {
    double transit, lead, promised, news_at, held_up_at, arrived, arrived_late, written, pulse_by, free_at, held_at;
    uint64_t held, taken, told_taken;
    uint16_t connection, top;
    uint8_t busy, has_arrived;
} Link;
typedef struct { uint16_t connections[LINK_WORKERS]; } Members;

/* What was read, and the columns that a STATE sets. */
typedef struct {
    Buffer *sent;
    PyObject *blobs;
    size_t connections;
    uint16_t *done, *received;
    uint8_t *leaving, *flags;
    double *heard, read_until, read_before, now;
    int has_news;
} Intake;

/* These two return what is wrong with a frame, and take nothing of such a frame. */
static const char *take_state(Intake *intake, Link *link, const Members *members, Header header, const char *payload) {
    if (header.count > LINK_WORKERS || header.size != sizeof(StateHead) + header.count * sizeof(WorkerState))
        return "a STATE frame must have one entry for each worker that it counts";
    StateHead head = *(StateHead *)payload;
    if (!isfinite(head.stamp) || !(head.within >= 0 && head.within <= LONGEST_PROMISE_S))
        return "a STATE frame's times are out of range";
    double took = fmin(fmax(intake->now - head.stamp, 0), LONGEST_TRANSIT_S);
    link->transit = took < link->transit ? took : link->transit + (took - link->transit) * TRANSIT_GAIN;
    int has_missed = head.stamp + link->lead < intake->read_before;
    link->lead = fmin(fmax(link->lead + (has_missed ? LEAD_RISE_S : -LEAD_FALL_S), 0), link->transit);
    double sent = fmin(head.stamp, intake->now); /* or a little later */
    link->news_at = sent + link->transit;
    double held_up = intake->read_until - link->news_at; /* at least, since it had not come by then */
    if (held_up > HELD_UP_S && held_up < CUT_OFF_S) link->held_up_at = intake->now;
    /* An empty report has no news that could be old, and a thawed relay's first stamps are early. */
    link->promised = (header.count ? sent + link->transit : intake->now) + head.within;
    link->busy = head.busy != 0;
    link->has_arrived |= header.count != 0;
    const WorkerState *states = (const WorkerState *)(payload + sizeof head);
    Intake to = *intake; /* a copy, which the compiler knows that no store can change */
    for (size_t number = 0; number < header.count; number++) {
        size_t connection = members->connections[number];
        WorkerState state = states[number];
        if (!connection || connection >= to.connections || !(state.flags & WELCOMED)) continue;
        to.done[connection] = state.done;
        to.received[connection] = state.received;
        if (state.flags & DRAINING) to.leaving[connection] = 1;
        if (to.flags[connection] != state.flags) to.flags[connection] = state.flags, intake->has_news = 1;
        double heard = sent - (double)state.silence / SILENCE_UNITS_PER_S; /* at the latest, if that is the most */
        to.heard[connection] = state.silence < UINT8_MAX ? heard : fmin(heard, to.heard[connection]);
    }
    return NULL;
}

static const char *take_rows(Intake *intake, Link *link, const Members *members, Header header, const char *payload) {
    const Sent *rows = (const Sent *)payload;
    if (header.count * sizeof(Sent) > header.size) return "a ROWS frame is shorter than its rows";
    size_t left = header.size - header.count * sizeof(Sent);
    for (size_t at = 0; at < header.count; at++) {
        Row row = rows[at].row;
        if (row.kind < KIND_FLOAT || row.kind > KIND_NOTE || rows[at].sender >= LINK_WORKERS)
            return "a row's kind or worker is out of range";
        if (has_blob(row.kind) && row.word > left) return "a ROWS frame is shorter than its blobs";
        left -= has_blob(row.kind) ? row.word : 0;
    }
    if (left) return "a ROWS frame is longer than its blobs";
    const char *blob = (const char *)(rows + header.count);
    Sent *to = (Sent *)reserve(intake->sent, header.count * sizeof *to);
    for (size_t at = 0; at < header.count; at++) {
        Sent one = {rows[at].row, members->connections[rows[at].sender]};
        if (has_blob(one.row.kind)) {
            size_t size = one.row.word;
            blob += size;
            link->taken += size > BULKY_BYTES && one.row.kind < KIND_RETRYING ? size : 0;
            if (!one.sender) continue;
            OWNED copy = PyBytes_FromStringAndSize(blob - size, size);
            one.row.word = PyList_GET_SIZE(intake->blobs);
            if (!copy || PyList_Append(intake->blobs, copy)) Py_FatalError("out of memory");
        }
        if (one.sender) *to++ = one;
    }
    intake->sent->size = (char *)to - intake->sent->data;
    return NULL;
}

/* Whether a STATE or ROWS frame speaks of a worker whose number is marked. */
static bool names_any(const uint8_t *is_marked, Header header, const char *payload) {
    bool is_named = false;
    if (header.kind == STATE && header.size == sizeof(StateHead) + header.count * sizeof(WorkerState)) {
        const WorkerState *states = (const WorkerState *)(payload + sizeof(StateHead));
        for (size_t number = 0; number < Py_MIN(header.count, LINK_WORKERS); number++)
            is_named |= is_marked[number] && states[number].flags & WELCOMED;
    } else if (header.kind == ROWS && header.count * sizeof(Sent) <= header.size) {
        for (size_t at = 0; at < header.count; at++) is_named |= is_marked[((const Sent *)payload)[at].sender % LINK_WORKERS];
    } else
        return true;
    return is_named;
}

static PyObject *parse(PyObject *module, PyObject *args) {
    BORROWED(table); BORROWED(data); BORROWED(between_frames); BORROWED(link_at); BORROWED(links); BORROWED(members);
    BORROWED(done); BORROWED(received); BORROWED(leaving); BORROWED(flags); BORROWED(heard);
    double read_until, read_before, now;
    if (!PyArg_ParseTuple(args, "y*y*y*y*w*y*w*w*w*w*w*ddd", &table, &data, &between_frames, &link_at, &links, &members,
                          &done, &received, &leaving, &flags, &heard, &read_until, &read_before, &now))
        return NULL;
    size_t connections = COUNT(link_at, uint16_t);
    REQUIRE(COUNT(done, uint16_t) == connections && received.len == done.len && COUNT(heard, double) == connections);
    REQUIRE((size_t)leaving.len == connections && (size_t)flags.len == connections);
    REQUIRE((size_t)between_frames.len == connections && COUNT(members, Members) == COUNT(links, Link));
    BUFFER(sent); BUFFER(rests);
    OWNED blobs = PyList_New(0);
    OWNED others = PyList_New(0);
    OWNED faults = PyDict_New();
    if (!blobs || !others || !faults) return NULL;
    reserve(&sent, Py_MIN(data.len, USUAL_READ_BYTES) / 2); /* which it doubles */
    Intake intake = {&sent, blobs, connections, done.buf, received.buf, leaving.buf, flags.buf, heard.buf, read_until, read_before, now};
    for (size_t index = 0; index < COUNT(table, Span); index++) {
        Span span = AT(table, Span, index);
        REQUIRE(is_within(span, connections, data.len));
        size_t at = span.start, link = AT(link_at, uint16_t, span.connection);
        REQUIRE(link < COUNT(links, Link));
        AT(links, Link, link).arrived = now;
        int has_workers = AT(links, Link, link).top != 0; /* or it has no news that could be late */
        if (has_workers && now > AT(links, Link, link).promised + LATE_S) AT(links, Link, link).arrived_late = now;
        const char *fault = NULL;
        Header header;
        char *payload;
        bool has_notes = false, may_pass = AT(links, Link, link).has_arrived; /* its notes, which are read afterwards */
        uint8_t is_noted[LINK_WORKERS];
        while (link && AT(between_frames, uint8_t, span.connection) && !fault &&
               (payload = next_frame(data, &at, span.stop, FRAME_BYTES, &header))) {
            if (has_notes && (header.kind == STATE || header.kind == ROWS) && (!may_pass || names_any(is_noted, header, payload))) {
                at -= sizeof header + header.size;
                break;
            }
            if (header.kind == STATE)
                fault = take_state(&intake, &AT(links, Link, link), &AT(members, Members, link), header, payload);
            else if (header.kind == ROWS)
                fault = take_rows(&intake, &AT(links, Link, link), &AT(members, Members, link), header, payload);
            else {
                OWNED other = Py_BuildValue("IHHy#", span.connection, header.kind, header.count, payload, (Py_ssize_t)header.size);
                if (!other || PyList_Append(others, other)) return NULL;
                if (!has_notes) memset(is_noted, false, sizeof is_noted);
                has_notes = is_noted[header.count % LINK_WORKERS] = true;
                may_pass &= header.kind == JOIN || header.kind == LEAVE;
            }
        }
        if (!fault) add_span(&rests, span.connection, at, span.stop);
        else if (note_fault(faults, span.connection, fault)) return NULL;
    }
    return Py_BuildValue("y#OOy#ON", BYTES(sent), blobs, others, BYTES(rests), faults,
                         PyBool_FromLong(intake.has_news));
}

static PyObject *earliest_promise(PyObject *module, PyObject *args) {
    BORROWED(links);
    Py_ssize_t top;
    if (!PyArg_ParseTuple(args, "y*n", &links, &top)) return NULL;
    REQUIRE((size_t)top <= COUNT(links, Link));
    double earliest = INFINITY;
    for (const Link *link = links.buf, *stop = link + top; link < stop; link++)
        if (link->connection && link->promised < earliest) earliest = link->promised;
    return PyFloat_FromDouble(earliest);
}

/* Room for a frame's payload at the end of a link's outbox, or NULL with an exception. */
static char *add_frame(PyObject *outboxes, size_t link, size_t size, uint16_t kind, uint16_t count) {
    char *to = extend(outboxes, link, sizeof(Header) + size);
    return to ? mempcpy(to, &(Header){size, kind, count}, sizeof(Header)) : NULL;
}

static PyObject *divert(PyObject *module, PyObject *args) {
    BORROWED(table); BORROWED(data); BORROWED(routes);
    PyObject *outboxes;
    if (!PyArg_ParseTuple(args, "y*y*y*O!", &table, &data, &routes, &PyList_Type, &outboxes)) return NULL;
    BUFFER(direct);
    for (size_t at = 0; at < COUNT(table, Span); at++) {
        Span span = AT(table, Span, at);
        REQUIRE(is_within(span, COUNT(routes, Route), data.len));
        Route route = AT(routes, Route, span.connection);
        if (!route.link) {
            append(&direct, &span, sizeof span);
            continue;
        }
        size_t size = span.stop - span.start;
        const Header *header = (Header *)((char *)data.buf + span.start);
        REQUIRE(size >= sizeof *header && size == sizeof *header + header->size);
        if (header->kind != BEAT) {
            char *to = add_frame(outboxes, route.link, sizeof route.serial + size, TELL, route.number);
            if (!to) return NULL;
            memcpy(mempcpy(to, &route.serial, sizeof route.serial), header, size);
        }
    }
    return Py_BuildValue("y#", BYTES(direct));
}

/* One link's OFFERS frame, with only the offers that its tasks name. Returns -1 with an exception. */
static int add_offers(PyObject *outboxes, size_t link, const Offer *offers, LinkTask *tasks, size_t count) {
    uint16_t places[LINK_OFFERS] = {0}, used[LINK_OFFERS], used_count = 0; /* a place counts from 1 */
    size_t size = count * sizeof *tasks;
    for (LinkTask *task = tasks; task < tasks + count; task++) {
        if (!places[task->offer]) {
            used[used_count] = task->offer;
            places[task->offer] = ++used_count;
            size += sizeof(OfferHead) + offers[task->offer].encoded.size;
        }
        task->offer = places[task->offer] - 1;
    }
    char *to = add_frame(outboxes, link, size, OFFERS, used_count);
    if (!to) return -1;
    for (size_t at = 0; at < used_count; at++) {
        const Offer *offer = &offers[used[at]];
        to = mempcpy(to, &(OfferHead){offer->encoded.size, offer->due_ms}, sizeof(OfferHead));
        to = mempcpy(to, offer->encoded.data, offer->encoded.size);
    }
    memcpy(to, tasks, count * sizeof *tasks);
    return 0;
}

static PyObject *offer(PyObject *module, PyObject *args) {
    BORROWED(rows); BORROWED(seeds); BORROWED(routes); BORROWED(links);
    PyObject *list, *encrypt, *outboxes;
    if (!PyArg_ParseTuple(args, "y*O!Oy*y*w*O!", &rows, &PyList_Type, &list, &encrypt, &seeds, &routes, &links,
                          &PyList_Type, &outboxes))
        return NULL;
    size_t connections = COUNT(routes, Route), link_count = PyList_GET_SIZE(outboxes), count = COUNT(rows, Given);
    REQUIRE(COUNT(seeds, Block) == connections && PyList_GET_SIZE(list) <= LINK_OFFERS);
    REQUIRE(link_count && link_count <= COUNT(links, Link));
    Offer offers[LINK_OFFERS];
    if (read_offers(list, offers)) return NULL;
    /* A counting sort by link, which keeps each worker's tasks together. */
    BUFFER(places); BUFFER(sorted); BUFFER(blocks); BUFFER(direct);
    uint32_t *ends = memset(reserve(&places, link_count * sizeof *ends), 0, link_count * sizeof *ends);
    const Given *given = rows.buf;
    for (size_t at = 0; at < count; at++) {
        REQUIRE(given[at].connection < connections && given[at].offer < PyList_GET_SIZE(list));
        size_t link = AT(routes, Route, given[at].connection).link;
        REQUIRE(link < link_count);
        if (link) ends[link]++;
        else append(&direct, &given[at], sizeof *given);
    }
    size_t relayed = 0;
    for (size_t link = 1; link < link_count; link++) { /* each is its link's start, until the tasks are placed */
        size_t size = ends[link];
        ends[link] = relayed;
        relayed += size;
    }
    LinkTask *tasks = (LinkTask *)reserve(&sorted, relayed * sizeof *tasks);
    Block *block = (Block *)reserve(&blocks, relayed * sizeof *block);
    blocks.size = relayed * sizeof *block;
    for (size_t at = 0; at < count; at++) {
        Route route = AT(routes, Route, given[at].connection);
        if (!route.link) continue;
        size_t place = ends[route.link]++;
        tasks[place] = (LinkTask){route.number, given[at].offer, unsigned_ticket(&offers[given[at].offer], given[at])};
        block[place] = block_of(tasks[place].ticket, AT(seeds, Block, given[at].connection));
    }
    OWNED sealed = encrypted(encrypt, &blocks);
    if (!sealed) return NULL;
    for (size_t at = 0; at < relayed; at++) tasks[at].ticket.mac = mac_at(sealed, at, tasks[at].ticket);
    for (size_t link = 1; link < link_count; link++) {
        size_t first = ends[link - 1];
        if (first == ends[link]) continue;
        if (add_offers(outboxes, link, offers, tasks + first, ends[link] - first)) return NULL;
        AT(links, Link, link).busy = 1;
    }
    return Py_BuildValue("y#", BYTES(direct));
}

/* An offer's times count from its arrival, so those that have waited in an outbox are brought forward. */
static void age_offers(Link *link, PyObject *outbox, double now) {
    uint32_t waited_ms = (int64_t)(now * 1000) - (int64_t)(link->held_at * 1000);
    char *at = PyByteArray_AS_STRING(outbox), *end = at + Py_MIN(link->held, (size_t)PyByteArray_GET_SIZE(outbox));
    for (; at < end; at += sizeof(Header) + ((Header *)at)->size) {
        OfferHead *head = (OfferHead *)(at + sizeof(Header));
        for (size_t left = ((Header *)at)->kind == OFFERS ? ((Header *)at)->count : 0; left; left--) {
            age_offer((uint8_t *)(head + 1), head->size, waited_ms);
            head->due_ms -= Py_MIN(head->due_ms, waited_ms);
            head = (OfferHead *)((char *)(head + 1) + head->size);
        }
    }
    link->held = PyByteArray_GET_SIZE(outbox), link->held_at = now;
}

static PyObject *flush(PyObject *module, PyObject *args) {
    BORROWED(links);
    PyObject *outboxes, *all_answers;
    int prompt;
    double tick, gather, busy_s, idle_s, allowance_s, spacing_s, now, next = INFINITY;
    if (!PyArg_ParseTuple(args, "w*O!O!p(dd)(dddd)d", &links, &PyList_Type, &outboxes, &PyList_Type, &all_answers, &prompt,
                          &tick, &gather, &busy_s, &idle_s, &allowance_s, &spacing_s, &now))
        return NULL;
    REQUIRE((size_t)PyList_GET_SIZE(outboxes) <= COUNT(links, Link));
    REQUIRE(PyList_GET_SIZE(all_answers) == PyList_GET_SIZE(outboxes));
    BUFFER(table); BUFFER(data);
    for (Py_ssize_t index = 1; index < PyList_GET_SIZE(outboxes); index++) {
        Link *link = &AT(links, Link, index);
        PyObject *outbox = PyList_GET_ITEM(outboxes, index), *answers = PyList_GET_ITEM(all_answers, index);
        REQUIRE(PyByteArray_Check(outbox) && PyByteArray_Check(answers));
        if (!link->connection) continue;
        double within = link->busy ? busy_s : idle_s;
        /* A link that has turned idle still has its last promise to keep. One that was idle is written a little
         * early, so that idle links come to share wake-ups. */
        link->pulse_by = Py_MIN(link->pulse_by, link->written + within);
        size_t waiting = PyByteArray_GET_SIZE(outbox), start = data.size;
        int is_free = now >= link->free_at;
        int due = (waiting && is_free) || now >= Py_MIN(link->pulse_by, link->written + 0.8 * idle_s);
        due |= link->taken - link->told_taken >= TELL_TAKEN_BYTES;
        if (waiting && (due || waiting != link->held)) age_offers(link, outbox, now);
        if ((due || (prompt && is_free)) && PyByteArray_GET_SIZE(answers)) {
            add_header(&data, PyByteArray_GET_SIZE(answers), ANSWERS, 0);
            append(&data, PyByteArray_AS_STRING(answers), PyByteArray_GET_SIZE(answers));
            if (PyByteArray_Resize(answers, 0)) return NULL;
        }
        if (!due && !is_free && (waiting || prompt)) next = Py_MIN(next, link->free_at);
        if (due || data.size > start) {
            link->free_at = fmin(fmax(link->free_at, now - (BURST_WRITES - 1) * spacing_s), now) + spacing_s;
            link->held = 0;
            append(&data, PyByteArray_AS_STRING(outbox), PyByteArray_GET_SIZE(outbox));
            if (PyByteArray_Resize(outbox, 0)) return NULL;
            add_header(&data, sizeof(Pulse), PULSE, spacing_s * 1000);
            Pulse pulse = {now, tick - link->lead, gather, within + allowance_s, link->taken};
            append(&data, &pulse, sizeof pulse);
            link->told_taken = link->taken;
            add_span(&table, link->connection, start, data.size);
            link->written = now;
            link->pulse_by = now + within;
        }
        next = Py_MIN(next, link->pulse_by);
    }
    return Py_BuildValue("y#y#d", BYTES(table), BYTES(data), next);
}

static PyMethodDef functions[] = {
    {"parse", parse, METH_VARARGS, NULL},
    {"earliest_promise", earliest_promise, METH_VARARGS, NULL},
    {"divert", divert, METH_VARARGS, NULL},
    {"offer", offer, METH_VARARGS, NULL},
    {"flush", flush, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__relays(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_relays", NULL, -1, functions};
    return PyModule_Create(&definition);
}
