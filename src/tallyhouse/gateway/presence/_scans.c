/* The passes over all of a gateway's workers. _scans.pyi describes the functions. */

#include "../routes.h"
#include "../table.h"

#include <math.h>
#include <stddef.h>

#define DEPTHS 9 /* of `Supply.room`: the powers of two up to */
#define DEEPEST 256
#define ZONES 256
#define SPANS 3 /* of `Supply.unheard` */

/* Eight rows of a column of flags. */
static uint64_t eight(const uint8_t *flags) {
    uint64_t word;
    memcpy(&word, flags, sizeof word);
    return word;
}

static PyObject *has_direct(PyObject *module, PyObject *args) {
    Table *table;
    size_t top;
    if (!PyArg_ParseTuple(args, "O&O&", to_table, &table, to_top, &top)) return NULL;
    uint8_t found = 0;
    for (size_t at = 0; at < top; at++) found |= table->ready[at] & ~table->is_relayed[at];
    return PyBool_FromLong(found);
}

static PyObject *has_new_leavers(PyObject *module, PyObject *args) {
    Table *table;
    size_t top;
    if (!PyArg_ParseTuple(args, "O&O&", to_table, &table, to_top, &top)) return NULL;
    uint8_t found = 0;
    for (size_t at = 0; at < top; at++) found |= table->was_able[at] & table->leaving[at];
    return PyBool_FromLong(found);
}

static PyObject *judge_relayed(PyObject *module, PyObject *args) {
    Table *given;
    size_t given_top;
    double since;
    if (!PyArg_ParseTuple(args, "O&O&d", to_table, &given, to_top, &given_top, &since)) return NULL;
    Table *table = given; /* copies, which the compiler knows that no store can change */
    uint8_t is_recent[CONNECTIONS]; /* apart, so that the compiler can take the flags sixteen at a time */
    for (size_t at = 0, top = given_top; at < top; at++) is_recent[at] = table->heard[at] >= since;
    for (size_t at = 0, top = given_top; at < top; at++) {
        uint8_t is_relayed = table->is_relayed[at], is_direct = is_relayed ^ 1, flags = table->flags[at];
        table->live[at] = (is_relayed & flags / LIVE & is_recent[at]) | (is_direct & table->live[at]);
        table->ready[at] = (is_relayed & flags / READY) | (is_direct & table->ready[at]);
    }
    Py_RETURN_NONE;
}

static PyObject *flagged(PyObject *module, PyObject *args) {
    Table *table;
    size_t top;
    uint8_t flag;
    if (!PyArg_ParseTuple(args, "O&O&b", to_table, &table, to_top, &top, &flag)) return NULL;
    OWNED found = PyList_New(0);
    for (size_t first = 0; found && first < top; first += 8) {
        if (!(eight(table->flags + first) & flag * 0x0101010101010101u)) continue;
        for (size_t at = first; at < Py_MIN(top, first + 8); at++)
            if (table->flags[at] & flag && add_to_list(found, PyLong_FromSize_t(at))) return NULL;
    }
    return Py_XNewRef(found);
}

static PyObject *review(PyObject *module, PyObject *args) {
    Table *table;
    size_t top;
    double stalled_until, now, silent_since = -INFINITY, revived_at = -INFINITY;
    if (!PyArg_ParseTuple(args, "O&O&dd", to_table, &table, to_top, &top, &stalled_until, &now)) return NULL;
    OWNED were_live = PySet_New(NULL); OWNED are_live = PySet_New(NULL); OWNED draining = PySet_New(NULL);
    if (!were_live || !are_live || !draining) return NULL;
    for (size_t first = 0; first < top; first += 8) {
        uint64_t live = eight(table->live + first) & ~eight(table->unsure + first);
        uint64_t able = live & ~eight(table->leaving + first);
        uint64_t changed = (live ^ eight(table->was_live + first)) | (able ^ eight(table->was_able + first));
        for (changed |= eight(table->is_stirred + first); changed; changed &= changed - 1) {
            size_t at = first + __builtin_ctzll(changed) / 8;
            bool is_live = table->live[at] && !table->unsure[at];
            int64_t lease = is_live ? table->lease[at] : -1;
            if (table->was_live[at] && add_to_set(were_live, PyLong_FromLongLong(table->live_lease[at]))) return NULL;
            if (table->was_live[at] && !is_live && table->live_lease[at] == table->lease[at]) table->heard_again_at[at] = INFINITY;
            if (is_live) {
                if (!table->was_live[at] || table->live_lease[at] != lease) table->heard_again_at[at] = fmin(table->heard_again_at[at], now);
                if (add_to_set(are_live, PyLong_FromLongLong(lease))) return NULL;
                if (table->leaving[at] && !table->moving[at] && add_to_set(draining, PyLong_FromLongLong(lease))) return NULL;
                table->came_back[at] = fmin(table->came_back[at], now);
            } else if (table->ready[at] && !table->unsure[at]) {
                silent_since = fmax(silent_since, table->heard[at]);
                if (table->came_back[at] < INFINITY) revived_at = fmax(revived_at, table->came_back[at]);
                table->came_back[at] = INFINITY;
            }
            table->reached_at[at] = fmax(table->heard[at], stalled_until);
            table->live_lease[at] = lease, table->was_live[at] = is_live, table->was_able[at] = is_able(table, at);
            table->is_stirred[at] = false;
        }
    }
    return Py_BuildValue("OOOdd", were_live, are_live, draining, silent_since, revived_at);
}

static PyObject *links_of(PyObject *module, PyObject *args) {
    BORROWED(routes); BORROWED(workers); BORROWED(is_carrier);
    if (!PyArg_ParseTuple(args, "y*y*w*", &routes, &workers, &is_carrier)) return NULL;
    REQUIRE((size_t)workers.len <= COUNT(routes, Route));
    for (Py_ssize_t at = 0, last = 0; at < workers.len; at++) {
        Py_ssize_t link = AT(routes, Route, at).link;
        if (link == last || !link || !AT(workers, uint8_t, at)) continue;
        REQUIRE(link < is_carrier.len);
        AT(is_carrier, uint8_t, last = link) = true;
    }
    Py_RETURN_NONE;
}

/* Without the zeros at its end. */
static PyObject *tuple_of(const int64_t *counts, size_t size, size_t least) {
    while (size > least && !counts[size - 1]) size--;
    OWNED tuple = PyTuple_New(size);
    for (size_t at = 0; tuple && at < size; at++) {
        PyObject *count = PyLong_FromLongLong(counts[at]);
        if (!count) return NULL;
        PyTuple_SET_ITEM(tuple, at, count);
    }
    return Py_XNewRef(tuple);
}

/* For `Supply.room`. A worker that is full of tasks past their deadlines counts as having one. */
static int slots_of(const Table *table, size_t at, double now) {
    return free_slots(table, at) > 0 ? Py_MIN(free_slots(table, at), DEEPEST) : table->busy_until[at] < now;
}

static PyObject *room(PyObject *module, PyObject *args) {
    Table *table;
    size_t top;
    double now;
    if (!PyArg_ParseTuple(args, "O&O&d", to_table, &table, to_top, &top, &now)) return NULL;
    BUFFER(slots);
    for (size_t at = 0; at < top; at++) append(&slots, &(uint16_t){slots_of(table, at, now)}, sizeof(uint16_t));
    return Py_BuildValue("y#", BYTES(slots));
}

static PyObject *tally(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(matches); BORROWED(unbenched);
    double now, soonest, spans_s[SPANS - 1];
    if (!PyArg_ParseTuple(args, "O&y*y*dd(dd)", to_table, &table, &matches, &unbenched, &now, &soonest, &spans_s[0], &spans_s[1]))
        return NULL;
    REQUIRE(matches.len <= CONNECTIONS && unbenched.len == matches.len);
    int live = 0, able = 0, full = 0, moving = 0, unsure = 0, stalled = 0, overdue = 0, by_slots[DEEPEST + 1] = {0}, most = 0;
    int64_t given = 0, capacity = 0, room[DEPTHS] = {0}, unheard[SPANS] = {0}, held[256] = {0};
    uint16_t zones[ZONES] = {0};
    Py_ssize_t zone_count = 0, held_count = 0;
    for (Py_ssize_t at = 0; at < matches.len; at++) {
        if (!AT(matches, uint8_t, at)) continue;
        unsure += table->unsure[at];
        if (!table->live[at]) {
            double silence_s = now - table->reached_at[at];
            bool is_silent = table->ready[at] && !table->unsure[at] && !(table->leaving[at] && !table->moving[at]);
            unheard[(silence_s > spans_s[0]) + (silence_s > spans_s[1])] += is_silent;
            continue;
        }
        live++, given += table->given[at], moving += table->moving[at] & !table->unsure[at];
        if (!is_able(table, at) || !AT(unbenched, uint8_t, at)) continue;
        able++, zones[table->zone[at]]++, zone_count = Py_MAX(zone_count, table->zone[at] + 1);
        capacity += table->capacity[at];
        int slots = slots_of(table, at, now);
        if (free_slots(table, at) <= 0) {
            full++, stalled += slots, overdue += slots && table->straggling_until[at] < now;
            for (Py_ssize_t place = 0; table->busy_until[at] > soonest && place < table->held_for[at]; place++)
                held[place]++, held_count = Py_MAX(held_count, place + 1);
        }
        by_slots[slots]++, most = Py_MAX(most, slots);
    }
    /* A worker takes one seat a round, so one with `slots` free has min(slots, depth) for `depth` rounds. */
    for (int slots = 1; slots <= most; slots++)
        for (int depth = 0; by_slots[slots] && depth < DEPTHS; depth++) room[depth] += by_slots[slots] * Py_MIN(slots, 1 << depth);
    return Py_BuildValue("iiiiiiiLNy#NNL", live, able, able - full, moving, unsure, stalled, overdue, (long long)given,
                         tuple_of(room, DEPTHS, DEPTHS), zones, zone_count * sizeof *zones, tuple_of(unheard, SPANS, 1),
                         tuple_of(held, held_count, 0), (long long)capacity);
}

static PyObject *able_ids(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(workers);
    if (!PyArg_ParseTuple(args, "O&y*", to_table, &table, &workers)) return NULL;
    REQUIRE(workers.len <= CONNECTIONS);
    BUFFER(ids);
    for (Py_ssize_t at = 0; at < workers.len; at++)
        if (AT(workers, uint8_t, at) && is_able(table, at)) append(&ids, &table->worker[at], sizeof(uint64_t));
    return Py_BuildValue("y#", BYTES(ids));
}

typedef struct PACKED { uint64_t worker; double since; } Away;

static PyObject *out_of_reach(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(workers);
    if (!PyArg_ParseTuple(args, "O&y*", to_table, &table, &workers)) return NULL;
    REQUIRE(workers.len <= CONNECTIONS);
    BUFFER(rows);
    for (Py_ssize_t at = 0; at < workers.len; at++) {
        if (!AT(workers, uint8_t, at) || !table->worker[at] || is_able(table, at)) continue;
        bool is_draining = table->leaving[at] && !table->moving[at];
        if (!is_draining) append(&rows, &(Away){table->worker[at], table->reached_at[at]}, sizeof(Away));
    }
    return Py_BuildValue("y#", BYTES(rows));
}

static PyObject *gained(PyObject *module, PyObject *args) {
    Table *table;
    size_t top;
    BORROWED(counted);
    int is_count;
    if (!PyArg_ParseTuple(args, "O&O&w*p", to_table, &table, to_top, &top, &counted, &is_count)) return NULL;
    REQUIRE(top <= COUNT(counted, uint64_t));
    OWNED found = PyList_New(0);
    for (size_t at = 0; found && at < top; at++) {
        uint64_t worker = table->worker[at] * is_able(table, at);
        if (worker == AT(counted, uint64_t, at)) continue;
        if (worker && add_to_list(found, PyLong_FromSize_t(at))) return NULL;
        if (is_count) AT(counted, uint64_t, at) = worker;
    }
    return Py_XNewRef(found);
}

enum { UNLISTED, DIRECT, RELAYED, QUIET }; /* a worker's place in a census */
typedef struct PACKED { uint64_t worker; float age; } Quiet;

static void note_roll(Buffer *joined, Buffer *left, uint64_t before, uint64_t after) {
    if (before != after && after) append(joined, &after, sizeof after);
    if (before != after && before) append(left, &before, sizeof before);
}

static PyObject *call_rolls(PyObject *module, PyObject *args) {
    Table *table;
    size_t top;
    BORROWED(places); BORROWED(workers);
    double looked, now, pause_s, spared_s, gone_s, prompt_s[2], ages[QUIET] = {0};
    if (!PyArg_ParseTuple(args, "O&O&w*w*dd(ddddd)", to_table, &table, to_top, &top, &places, &workers, &looked, &now, &pause_s,
                          &spared_s, &gone_s, &prompt_s[0], &prompt_s[1]))
        return NULL;
    REQUIRE(top <= (size_t)places.len && top <= COUNT(workers, uint64_t));
    BUFFER(direct_joined); BUFFER(direct_left); BUFFER(relayed_joined); BUFFER(relayed_left);
    BUFFER(joined); BUFFER(left); BUFFER(quiet);
    for (size_t at = 0; at < top; at++) {
        bool is_relayed = table->is_relayed[at];
        double silence_s = looked - table->heard[at], age = now - table->heard[at] + table->heard_within[at];
        bool is_spared = table->ready[at] && !is_relayed && silence_s < pause_s && age < spared_s;
        bool is_listed = (table->live[at] || is_spared) && age < gone_s;
        uint8_t was = AT(places, uint8_t, at), place = !is_listed ? UNLISTED : silence_s > prompt_s[is_relayed] ? QUIET : DIRECT + is_relayed;
        uint64_t before = AT(workers, uint64_t, at), after = is_listed * table->worker[at];
        if (place == QUIET) append(&quiet, &(Quiet){after, age}, sizeof(Quiet));
        else if (age > ages[place]) ages[place] = age;
        if (place == was && after == before) continue;
        note_roll(&direct_joined, &direct_left, before * (was == DIRECT), after * (place == DIRECT));
        note_roll(&relayed_joined, &relayed_left, before * (was == RELAYED), after * (place == RELAYED));
        note_roll(&joined, &left, before, after);
        AT(places, uint8_t, at) = place, AT(workers, uint64_t, at) = after;
    }
    return Py_BuildValue("(y#y#d)(y#y#d)y#y#y#", BYTES(direct_joined), BYTES(direct_left), ages[DIRECT], BYTES(relayed_joined),
                         BYTES(relayed_left), ages[RELAYED], BYTES(quiet), BYTES(joined), BYTES(left));
}

typedef struct { int64_t number, team, workers, listed, slots, free; } Pool;
typedef struct { int64_t live[ZONES], suspect[ZONES]; } Zones;

static PyObject *count_pools(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(listed); BORROWED(unbenched); BORROWED(pools); BORROWED(teams);
    if (!PyArg_ParseTuple(args, "O&y*y*w*w*", to_table, &table, &listed, &unbenched, &pools, &teams)) return NULL;
    REQUIRE(listed.len <= CONNECTIONS && unbenched.len == listed.len);
    for (Py_ssize_t at = 0; at < listed.len; at++) {
        if (!table->worker[at]) continue;
        Pool *pool = pools.buf;
        for (size_t left = COUNT(pools, Pool); left > 1; left -= left / 2) pool += pool[left / 2].number <= table->pool[at] ? left / 2 : 0;
        REQUIRE(COUNT(pools, Pool) && pool->number == table->pool[at] && (size_t)pool->team < COUNT(teams, Zones));
        Zones *zones = &AT(teams, Zones, pool->team);
        if (table->live[at] | table->ready[at]) (table->live[at] ? zones->live : zones->suspect)[table->zone[at]]++;
        pool->workers++;
        if (!AT(listed, uint8_t, at)) continue;
        pool->listed++, pool->slots += table->capacity[at];
        if (AT(unbenched, uint8_t, at)) pool->free += Py_MAX(0, Py_MIN(free_slots(table, at), table->capacity[at]));
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"has_direct", has_direct, METH_VARARGS, NULL},
    {"has_new_leavers", has_new_leavers, METH_VARARGS, NULL},
    {"judge_relayed", judge_relayed, METH_VARARGS, NULL},
    {"flagged", flagged, METH_VARARGS, NULL},
    {"review", review, METH_VARARGS, NULL},
    {"links_of", links_of, METH_VARARGS, NULL},
    {"room", room, METH_VARARGS, NULL},
    {"tally", tally, METH_VARARGS, NULL},
    {"able_ids", able_ids, METH_VARARGS, NULL},
    {"out_of_reach", out_of_reach, METH_VARARGS, NULL},
    {"gained", gained, METH_VARARGS, NULL},
    {"call_rolls", call_rolls, METH_VARARGS, NULL},
    {"count_pools", count_pools, METH_VARARGS, NULL},
    {NULL},
};

#define FORMAT(name, type, format) "s(ns)"
#define ENTRY(name, type, format) , #name, (Py_ssize_t)offsetof(Table, name), format

PyMODINIT_FUNC PyInit__scans(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scans", NULL, -1, functions};
    OWNED module = PyModule_Create(&definition);
    OWNED columns = Py_BuildValue("{" COLUMNS(FORMAT) "}" COLUMNS(ENTRY));
    if (!module || PyModule_AddObjectRef(module, "COLUMNS", columns) || PyModule_AddIntConstant(module, "TABLE_BYTES", sizeof(Table)))
        return NULL;
    return Py_NewRef(module);
}
