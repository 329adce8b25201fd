/* The passes over a round's holds. _holds.pyi describes the functions. */

#include "holds.h"

#define MOST_GROUPS 256

/* Sets of seats in a dict, by a number that is mostly the same as the last. A set may end in zeros. */
typedef struct { PyObject *sets, *last; int64_t number; } Filing;

static int find_set(Filing *filing, PyObject *new_key) {
    OWNED key = new_key;
    OWNED empty = PyByteArray_FromStringAndSize(NULL, 0);
    return key && empty && (filing->last = PyDict_SetDefault(filing->sets, key, empty)) ? 0 : -1;
}

static inline int add_to_last(Filing *filing, uint16_t seat) {
    size_t used = PyByteArray_GET_SIZE(filing->last), wanted = seat / 4 + 1;
    if (used <= seat / 8) {
        if (PyByteArray_Resize(filing->last, wanted) < 0) return -1;
        memset(PyByteArray_AS_STRING(filing->last) + used, 0, wanted - used);
    }
    PyByteArray_AS_STRING(filing->last)[seat / 8] |= 1 << seat % 8;
    return 0;
}

static inline int file_seat(Filing *filing, int64_t number, uint16_t seat) {
    if ((!filing->last || filing->number != number) && find_set(filing, PyLong_FromLongLong(filing->number = number))) return -1;
    return add_to_last(filing, seat);
}

static PyObject *sort_out(PyObject *module, PyObject *args) {
    Table *table;
    Holds holds;
    BORROWED(arrived); BORROWED(spared); BORROWED(answered);
    if (!PyArg_ParseTuple(args, "O&O&y*y*y*", to_table, &table, to_holds, &holds, &arrived, &spared, &answered)) return NULL;
    BUFFER(awaited); BUFFER(missed);
    SEATS(running); SEATS(first_reached);
    bool has_unleased = false;
    OWNED reached_sets = PyDict_New(); OWNED unheard_sets = PyDict_New();
    if (!reached_sets || !unheard_sets) return NULL;
    Filing reached = {reached_sets}, unheard = {unheard_sets};
    for (size_t row = 0; row < holds.count; row++) {
        int64_t lease = holds.leases[row];
        uint16_t at = connection_of(lease), seat = holds.seats[row];
        bool is_live = lease && table->live_lease[at] == lease, has_arrived = has_seat(&arrived, seat);
        if (is_live) add_seat(&running, seat);
        if (is_live && has_arrived) continue; /* as nearly all are, so the other columns stay unread */
        if (!is_open(table, lease)) {
            has_unleased = true;
            continue;
        }
        uint16_t on_their_way = table->given[at] - table->received[at];
        if (!has_arrived && holds.tasks[row] <= table->given[at] - on_their_way) {
            if (!holds.attempts[row]) add_seat(&first_reached, seat);
            else if (file_seat(&reached, holds.attempts[row], seat)) return NULL;
        }
        if (!is_live && !table->is_behind[at] && has_seat(&spared, seat)) add_seat(&running, seat), is_live = true;
        if (!is_live && !has_seat(&answered, seat)) append(&awaited, &lease, sizeof lease);
        if (table->is_behind[at]) {
            if (isfinite(table->missed_since[at])) append(&missed, &(Dated){seat, table->missed_since[at]}, sizeof(Dated));
        } else if (!is_live && file_seat(&unheard, holds.attempts[row], seat))
            return NULL;
    }
    if (first_reached.bits) {
        OWNED attempt = PyLong_FromLong(0); OWNED seats = packed(first_reached);
        if (!seats || PyDict_SetItem(reached_sets, attempt, seats)) return NULL;
    }
    return Py_BuildValue("NOOy#y#N", packed(running), reached_sets, unheard_sets, BYTES(missed), BYTES(awaited),
                         PyBool_FromLong(has_unleased));
}

static PyObject *has_lost(PyObject *module, PyObject *args) {
    Table *table;
    Holds holds;
    BORROWED(running); BORROWED(answered);
    if (!PyArg_ParseTuple(args, "O&O&y*y*", to_table, &table, to_holds, &holds, &running, &answered)) return NULL;
    for (size_t row = 0; row < holds.count; row++) {
        int64_t lease = holds.leases[row];
        if (table->live_lease[connection_of(lease)] == lease || !lease) continue;
        if (has_seat(&running, holds.seats[row]) && !has_seat(&answered, holds.seats[row])) Py_RETURN_TRUE;
    }
    Py_RETURN_FALSE;
}

/* Files the seat and time of a hold whose lease has closed. Returns whether its worker had it, or -1 with an exception. */
static int close_hold(Holds *holds, size_t row, PyObject *closings, PyObject *forgotten, Filing *closed) {
    OWNED lease = PyLong_FromLongLong(holds->leases[row]);
    PyObject *closing = lease ? PyDict_GetItemWithError(closings, lease) : NULL, *how;
    double had_until, since;
    if (PyErr_Occurred() || !PyArg_Parse(closing ? closing : forgotten, "(ddO)", &had_until, &since, &how)) return -1;
    bool had_seat = holds->tasks[row] <= had_until;
    holds->leases[row] = 0;
    PyObject *key = Py_BuildValue("LNO", (long long)holds->attempts[row], PyBool_FromLong(had_seat), how);
    if (find_set(closed, key)) return -1;
    size_t used = PyByteArray_GET_SIZE(closed->last);
    if (PyByteArray_Resize(closed->last, used + sizeof(Dated)) < 0) return -1;
    *(Dated *)(PyByteArray_AS_STRING(closed->last) + used) = (Dated){holds->seats[row], since};
    return had_seat;
}

/* What a hold uses up: its worker, or one of that worker's places. */
static PyObject *place_of(const Holds *holds, size_t row, bool by_seat) {
    long long worker = holds->workers[row], seat = holds->seats[row];
    return by_seat ? Py_BuildValue("LL", worker, seat) : PyLong_FromLongLong(worker);
}

static PyObject *close_holds(PyObject *module, PyObject *args) {
    Table *table;
    Holds holds;
    PyObject *rows, *closings, *forgotten, *here;
    int may_repeat, by_seat = false;
    if (!PyArg_ParseTuple(args, "O&OO!OO!p|p", to_table, &table, &rows, &PyDict_Type, &closings, &forgotten, &PyDict_Type, &here,
                          &may_repeat, &by_seat) || !to_holds(rows, &holds))
        return NULL;
    OWNED closed_sets = PyDict_New(); OWNED ended = PyDict_New(); OWNED loose = PyList_New(0);
    if (!closed_sets || !ended || !loose) return NULL;
    Filing closed = {closed_sets};
    BUFFER(marks); BUFFER(finished);
    uint8_t *is_kept = (uint8_t *)reserve(&marks, holds.count), may_have_ended[1 << 12] = {0};
    size_t kept = 0;
    for (size_t row = 0; row < holds.count; row++) { /* `ended` gets a row for each worker that has let a seat go */
        kept += is_kept[row] = is_open(table, holds.leases[row]);
        if (is_kept[row]) continue;
        int had_seat = holds.leases[row] ? close_hold(&holds, row, closings, forgotten, &closed) : 1;
        if (!had_seat) continue;
        OWNED worker = place_of(&holds, row, by_seat); OWNED number = PyLong_FromSize_t(row);
        if (had_seat < 0 || !worker || !number || PyDict_SetItem(ended, worker, number)) return NULL;
        may_have_ended[(uint64_t)holds.workers[row] % sizeof may_have_ended] = true;
    }
    for (size_t row = 0; may_repeat && row < holds.count; row++) { /* or None, if it has another hold */
        if (!holds.leases[row] || !may_have_ended[(uint64_t)holds.workers[row] % sizeof may_have_ended]) continue;
        OWNED worker = place_of(&holds, row, by_seat);
        if (!worker || (PyDict_GetItem(ended, worker) && PyDict_SetItem(ended, worker, Py_None))) return NULL;
    }
    PyObject *worker, *number;
    for (Py_ssize_t place = 0; PyDict_Next(ended, &place, &worker, &number);) {
        PyObject *connection = PyDict_GetItem(here, by_seat ? PyTuple_GET_ITEM(worker, 0) : worker);
        if (connection && PyList_Append(loose, connection)) return NULL;
        if (number == Py_None) continue;
        size_t row = PyLong_AsSize_t(number);
        kept += is_kept[row] = true;
        if (connection) append(&finished, &holds.workers[row], sizeof *holds.workers);
    }
    PyObject *left = kept < holds.count ? kept_rows(holds, is_kept, kept) : Py_NewRef(rows);
    return Py_BuildValue("NONy#", left, closed_sets, PyList_AsTuple(loose), BYTES(finished));
}

static PyObject *end(PyObject *module, PyObject *args) {
    Holds holds;
    long long worker, seat;
    if (!PyArg_ParseTuple(args, "O&LL", to_holds, &holds, &worker, &seat)) return NULL;
    PyObject *had_lease = Py_None;
    for (size_t row = 0; row < holds.count; row++) {
        if (holds.seats[row] != seat || holds.workers[row] != worker) continue;
        had_lease = holds.leases[row] || had_lease == Py_True ? Py_True : Py_False;
        holds.leases[row] = 0;
    }
    return Py_NewRef(had_lease);
}

static PyObject *join(PyObject *module, PyObject *args) {
    Holds parts[2];
    if (!PyArg_ParseTuple(args, "O&O&", to_holds, &parts[0], to_holds, &parts[1])) return NULL;
    PyObject *joined = PyByteArray_FromStringAndSize(NULL, HOLD_COLUMNS * (parts[0].count + parts[1].count) * sizeof(int64_t));
    char *to = joined ? PyByteArray_AS_STRING(joined) : NULL;
    for (size_t column = 0; joined && column < HOLD_COLUMNS; column++)
        for (Holds *part = parts; part < parts + 2; part++)
            to = mempcpy(to, part->workers + column * part->count, part->count * sizeof(int64_t));
    return joined;
}

/* A list of each number that any row has, with the seats of those rows. */
static PyObject *grouped(const int64_t *seats, const uint8_t *numbers, size_t count) {
    size_t sizes[MOST_GROUPS] = {0}, starts[MOST_GROUPS], top = 0, total = 0;
    for (size_t row = 0; row < count; row++) {
        size_t size = (uint16_t)seats[row] / 8 + 1;
        if (size > sizes[numbers[row]]) sizes[numbers[row]] = size, top = Py_MAX(top, numbers[row] + 1u);
    }
    for (size_t number = 0; number < top; number++) starts[number] = total, total += sizes[number];
    BUFFER(sets);
    char *bytes = memset(reserve(&sets, total), 0, total);
    for (size_t row = 0; row < count; row++) bytes[starts[numbers[row]] + (uint16_t)seats[row] / 8] |= 1 << (seats[row] & 7);
    OWNED groups = PyList_New(0);
    for (Py_ssize_t number = 0; groups && (size_t)number < top; number++)
        if (sizes[number] && add_to_list(groups, Py_BuildValue("ny#", number, bytes + starts[number], (Py_ssize_t)sizes[number])))
            return NULL;
    return Py_XNewRef(groups);
}

static PyObject *group(PyObject *module, PyObject *args) {
    Holds holds;
    BORROWED(zones);
    if (!PyArg_ParseTuple(args, "O&y*", to_holds, &holds, &zones)) return NULL;
    REQUIRE((size_t)zones.len == holds.count);
    BUFFER(narrow);
    uint8_t *attempts = (uint8_t *)reserve(&narrow, holds.count);
    for (size_t row = 0; row < holds.count; row++) attempts[row] = holds.attempts[row];
    return Py_BuildValue("NN", grouped(holds.seats, attempts, holds.count), grouped(holds.seats, zones.buf, holds.count));
}

static size_t count_once(uint8_t *counted, const uint8_t *able, size_t connection) {
    bool is_new = able[connection] & ~counted[connection];
    counted[connection] = true;
    return is_new;
}

static PyObject *count_able(PyObject *module, PyObject *args) {
    Table *table;
    Holds holds;
    PyObject *others;
    BORROWED(able);
    if (!PyArg_ParseTuple(args, "O&O&O!y*", to_table, &table, to_holds, &holds, &PyTuple_Type, &others, &able)) return NULL;
    size_t size = able.len, count = 0;
    REQUIRE(size <= CONNECTIONS);
    uint8_t counted[CONNECTIONS];
    memset(counted, 0, size);
    for (size_t row = 0; row < holds.count; row++) {
        uint16_t at = connection_of(holds.leases[row]);
        REQUIRE(at < size);
        if (table->live_lease[at] == holds.leases[row]) count += count_once(counted, able.buf, at);
    }
    for (Py_ssize_t place = 0; place < PyTuple_GET_SIZE(others); place++) {
        size_t at = PyLong_AsSize_t(PyTuple_GET_ITEM(others, place));
        REQUIRE(at < size);
        count += count_once(counted, able.buf, at);
    }
    return PyLong_FromSize_t(count);
}

static PyObject *find_any(PyObject *module, PyObject *args) {
    PyObject *rounds, *wanted;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &rounds, &PySet_Type, &wanted)) return NULL;
    OWNED each = PySequence_List(wanted); OWNED found = PyList_New(0);
    if (!each || !found) return NULL;
    uint8_t may_match[CONNECTIONS / 8] = {0};
    for (Py_ssize_t place = 0; place < PyList_GET_SIZE(each); place++) {
        uint16_t at = connection_of(PyLong_AsLongLong(PyList_GET_ITEM(each, place)));
        may_match[at / 8] |= 1 << at % 8;
    }
    if (PyErr_Occurred()) return NULL;
    for (Py_ssize_t index = 0; index < PyList_GET_SIZE(rounds); index++) {
        Holds holds;
        PyObject *item = PyList_GET_ITEM(rounds, index);
        if (PyBytes_Check(item)) holds = (Holds){PyBytes_GET_SIZE(item) / sizeof(int64_t), .leases = (int64_t *)PyBytes_AS_STRING(item)};
        else if (!to_holds(item, &holds)) return NULL;
        int has_any = 0;
        for (const int64_t *lease = holds.leases, *stop = lease + holds.count; lease < stop && !has_any; lease++) {
            if (!(may_match[connection_of(*lease) / 8] >> connection_of(*lease) % 8 & 1)) continue;
            OWNED number = PyLong_FromLongLong(*lease);
            has_any = number ? PySet_Contains(wanted, number) : -1;
        }
        if (has_any < 0 || (has_any && add_to_list(found, PyLong_FromSsize_t(index)))) return NULL;
    }
    return Py_NewRef(found);
}

static PyObject *holders(PyObject *module, PyObject *args) {
    Table *table;
    Holds holds;
    BORROWED(wanted);
    if (!PyArg_ParseTuple(args, "O&O&y*", to_table, &table, to_holds, &holds, &wanted)) return NULL;
    BUFFER(connections); BUFFER(theirs);
    for (size_t row = 0; row < holds.count; row++) {
        if (!has_seat(&wanted, holds.seats[row]) || !is_open(table, holds.leases[row])) continue;
        append(&connections, &(int64_t){connection_of(holds.leases[row])}, sizeof(int64_t));
        append(&theirs, &holds.seats[row], sizeof *holds.seats);
    }
    return Py_BuildValue("y#y#", BYTES(connections), BYTES(theirs));
}

static PyObject *name(PyObject *module, PyObject *args) {
    Holds holds;
    long long attempt;
    BORROWED(wanted);
    if (!PyArg_ParseTuple(args, "O&Ly*", to_holds, &holds, &attempt, &wanted)) return NULL;
    BUFFER(named);
    for (size_t row = 0; row < holds.count; row++)
        if (has_seat(&wanted, holds.seats[row]) && holds.attempts[row] == attempt)
            append(&named, (int64_t[]){holds.seats[row], holds.workers[row]}, 2 * sizeof(int64_t));
    return PyBytes_FromStringAndSize(BYTES(named));
}

static PyObject *last_frame(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(leases);
    if (!PyArg_ParseTuple(args, "O&y*", to_table, &table, &leases)) return NULL;
    double latest = -INFINITY;
    for (size_t row = 0; row < COUNT(leases, int64_t); row++) {
        uint16_t at = connection_of(AT(leases, int64_t, row));
        latest = Py_MAX(latest, Py_MAX(table->heard[at], table->reached_at[at]));
    }
    return PyFloat_FromDouble(latest);
}

static PyObject *outlast(PyObject *module, PyObject *args) {
    Table *table;
    Holds holds;
    BORROWED(wanted);
    double due, awaited_from, now;
    if (!PyArg_ParseTuple(args, "O&O&y*ddd", to_table, &table, to_holds, &holds, &wanted, &due, &awaited_from, &now)) return NULL;
    for (size_t row = 0; row < holds.count; row++) {
        if (!has_seat(&wanted, holds.seats[row]) || !is_open(table, holds.leases[row])) continue;
        uint16_t at = connection_of(holds.leases[row]);
        if (due < INFINITY && table->straggling_until[at] < due) table->straggling_until[at] = due;
        if (table->busy_until[at] < awaited_from) table->busy_until[at] = now;
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"sort_out", sort_out, METH_VARARGS, NULL},
    {"has_lost", has_lost, METH_VARARGS, NULL},
    {"close", close_holds, METH_VARARGS, NULL},
    {"end", end, METH_VARARGS, NULL},
    {"join", join, METH_VARARGS, NULL},
    {"group", group, METH_VARARGS, NULL},
    {"count_able", count_able, METH_VARARGS, NULL},
    {"find_any", find_any, METH_VARARGS, NULL},
    {"holders", holders, METH_VARARGS, NULL},
    {"name", name, METH_VARARGS, NULL},
    {"last_frame", last_frame, METH_VARARGS, NULL},
    {"outlast", outlast, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__holds(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_holds", NULL, -1, functions};
    return PyModule_Create(&definition);
}
