/* Makes holds, of seats that are dealt or brought. _dealing.pyi describes the functions. */

#include "../../wire/mesh.h"
#include "holds.h"

#define SORTED_HOLDS 64 /* so few are always sorted, so that rounds which gain the same ones can be told */

/* A hash table of counts by number, with room for `most`. An entry whose count is 0 is unused. */
typedef struct { uint64_t number; size_t count; } Entry;
typedef struct { Entry *entries; int bits; } Counts;

static Counts new_counts(Buffer *memory, size_t most) {
    int bits = 65 - __builtin_clzll(most | 1);
    return (Counts){memset(reserve(memory, sizeof(Entry) << bits), 0, sizeof(Entry) << bits), bits};
}

static Entry *entry_of(Counts counts, uint64_t number) {
    size_t at = number * 0x9E3779B97F4A7C15u >> (64 - counts.bits);
    while (counts.entries[at].count && counts.entries[at].number != number) at = (at + 1) & (((size_t)1 << counts.bits) - 1);
    counts.entries[at].number = number;
    return &counts.entries[at];
}

static Counts count_workers(Buffer *memory, Holds holds, size_t room) {
    Counts counts = new_counts(memory, holds.count + room);
    for (size_t row = 0; row < holds.count; row++) entry_of(counts, holds.workers[row])->count++;
    return counts;
}

static PyObject *find_turns(PyObject *module, PyObject *args) {
    BORROWED(ring); BORROWED(available); BORROWED(matches);
    Py_ssize_t first;
    if (!PyArg_ParseTuple(args, "y*ny*y*", &ring, &first, &available, &matches)) return NULL;
    size_t size = COUNT(ring, uint16_t), count = 0;
    REQUIRE((size_t)first <= size && (size_t)available.len == size && matches.len == available.len);
    OWNED turns = PyByteArray_FromStringAndSize(NULL, size * sizeof(int64_t));
    if (!turns) return NULL;
    int64_t *to = (int64_t *)PyByteArray_AS_STRING(turns);
    for (size_t place = first; place < first + size; place++) {
        uint16_t at = AT(ring, uint16_t, place < size ? place : place - size);
        REQUIRE(at < size);
        to[count] = at;
        count += (AT(available, uint8_t, at) & AT(matches, uint8_t, at)) != 0;
    }
    return Py_BuildValue("On", turns, (Py_ssize_t)count);
}

static PyObject *pick(PyObject *module, PyObject *args) {
    Table *table;
    Holds holds;
    BORROWED(turns); BORROWED(available);
    Py_ssize_t wanted;
    if (!PyArg_ParseTuple(args, "O&O&y*y*n", to_table, &table, to_holds, &holds, &turns, &available, &wanted)) return NULL;
    BUFFER(memory); BUFFER(places);
    Counts seated = count_workers(&memory, holds, 0);
    for (size_t place = 0; place < COUNT(turns, int64_t) && wanted > 0; place++) {
        uint16_t at = AT(turns, int64_t, place);
        REQUIRE(at < available.len);
        if (AT(available, uint8_t, at) && !entry_of(seated, table->worker[at])->count) append(&places, &place, sizeof place), wanted--;
    }
    return Py_BuildValue("y#", BYTES(places));
}

static PyObject *find_strangers(PyObject *module, PyObject *args) {
    Holds holds;
    BORROWED(workers);
    if (!PyArg_ParseTuple(args, "O&y*", to_holds, &holds, &workers)) return NULL;
    BUFFER(memory); BUFFER(strangers);
    Counts seated = count_workers(&memory, holds, COUNT(workers, int64_t));
    for (size_t at = 0; at < COUNT(workers, int64_t); at++)
        if (!entry_of(seated, AT(workers, int64_t, at))->count++) append(&strangers, &AT(workers, int64_t, at), sizeof(int64_t));
    return Py_BuildValue("y#", BYTES(strangers));
}

static PyObject *fewest_slots(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(connections);
    if (!PyArg_ParseTuple(args, "O&y*", to_table, &table, &connections)) return NULL;
    int fewest = INT_MAX;
    for (size_t place = 0; place < COUNT(connections, int64_t); place++)
        fewest = Py_MIN(fewest, free_slots(table, connection_of(AT(connections, int64_t, place))));
    return PyLong_FromLong(fewest);
}

static PyObject *count_tasks(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(connections); BORROWED(available);
    int tasks;
    double due;
    if (!PyArg_ParseTuple(args, "O&y*idw*", to_table, &table, &connections, &tasks, &due, &available)) return NULL;
    for (size_t place = 0; place < COUNT(connections, int64_t); place++) {
        uint16_t at = AT(connections, int64_t, place);
        REQUIRE(at < available.len);
        if (!busy_slots(table, at)) table->busy_until[at] = table->straggling_until[at] = 0;
        table->given[at] += tasks, table->held_for[at] = 0;
        table->busy_until[at] = Py_MAX(table->busy_until[at], due);
        AT(available, uint8_t, at) = free_slots(table, at) > 0;
    }
    Py_RETURN_NONE;
}

static PyObject *make(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(connections); BORROWED(seats); BORROWED(attempts);
    uint16_t offer;
    if (!PyArg_ParseTuple(args, "O&y*y*y*H", to_table, &table, &connections, &seats, &attempts, &offer)) return NULL;
    size_t count = COUNT(connections, int64_t), row = 0;
    REQUIRE(seats.len <= MOST_SEATS / 8 && (!attempts.len || attempts.len == connections.len));
    OWNED rows = PyByteArray_FromStringAndSize(NULL, HOLD_COLUMNS * count * sizeof(int64_t));
    OWNED given = PyBytes_FromStringAndSize(NULL, count * sizeof(uint64_t)); OWNED zones = PyBytes_FromStringAndSize(NULL, count);
    Holds holds;
    if (!rows || !given || !zones || !to_holds(rows, &holds)) return NULL;
    for (Py_ssize_t byte = 0; byte < seats.len && row < count; byte++)
        for (unsigned bits = AT(seats, uint8_t, byte); bits && row < count; bits &= bits - 1, row++) {
            uint16_t at = AT(connections, int64_t, row), seat = 8 * byte + __builtin_ctz(bits);
            uint16_t attempt = attempts.len ? AT(attempts, int64_t, row) : 0, task[] = {seat, attempt, offer, at};
            holds.workers[row] = table->worker[at], holds.leases[row] = table->lease[at], holds.tasks[row] = table->given[at];
            holds.seats[row] = seat, holds.attempts[row] = attempt;
            memcpy(PyBytes_AS_STRING(given) + row * sizeof task, task, sizeof task);
            PyBytes_AS_STRING(zones)[row] = table->zone[at];
        }
    REQUIRE(row == count);
    return PyTuple_Pack(3, rows, zones, given);
}

/* A seat that a worker has brought, with what was known of its connection then. */
typedef struct { uint64_t key; int64_t worker, lease, task; double due; uint32_t order; uint16_t seat; uint8_t zone; } Brought;

static PyObject *note_brought(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(rows); BORROWED(is_wanted); BORROWED(tasks);
    double now, longest_s;
    if (!PyArg_ParseTuple(args, "O&y*y*y*dd", to_table, &table, &rows, &is_wanted, &tasks, &now, &longest_s)) return NULL;
    REQUIRE((size_t)is_wanted.len == COUNT(rows, Result));
    BUFFER(all);
    for (Py_ssize_t place = 0; place < is_wanted.len; place++) {
        if (!AT(is_wanted, uint8_t, place)) continue;
        Result row = AT(rows, Result, place);
        uint16_t at = row.connection;
        REQUIRE(at < COUNT(tasks, int64_t));
        double due = now + (row.kind == KIND_HELD ? fmin(row.word / 1000.0, longest_s) : 0);
        if (table->lease[at]) table->busy_until[at] = fmax(table->busy_until[at], due);
        Brought brought = {row.origin, row.worker, table->lease[at], AT(tasks, int64_t, at), due > now ? due : 0, 0, row.seat, table->zone[at]};
        append(&all, &brought, sizeof brought);
    }
    return Py_BuildValue("y#", BYTES(all));
}

static uint32_t name_of(const Brought *brought) { return (uint32_t)connection_of(brought->lease) << 16 | brought->seat; }

static int compare_brought(const void *left, const void *right) {
    const Brought *a = left, *b = right;
    return name_of(a) != name_of(b) ? (name_of(a) < name_of(b) ? -1 : 1) : (a->order > b->order) - (a->order < b->order);
}

static PyObject *round_of(const Brought *brought, size_t count, int attempt) {
    OWNED rows = PyByteArray_FromStringAndSize(NULL, HOLD_COLUMNS * count * sizeof(int64_t));
    OWNED zones = PyBytes_FromStringAndSize(NULL, count);
    Holds holds;
    double due = 0;
    if (!rows || !zones || !to_holds(rows, &holds)) return NULL;
    for (size_t row = 0; row < count; row++) {
        holds.workers[row] = brought[row].worker, holds.leases[row] = brought[row].lease, holds.seats[row] = brought[row].seat;
        holds.attempts[row] = attempt, holds.tasks[row] = brought[row].task;
        PyBytes_AS_STRING(zones)[row] = brought[row].zone, due = fmax(due, brought[row].due);
    }
    return Py_BuildValue("KdOO", (unsigned long long)brought->key, due, rows, zones);
}

/* Leaves the last record of each connection, unless one has two seats. Returns whether none has. */
static bool drop_plain_repeats(Brought *brought, size_t *count) {
    uint8_t is_met[CONNECTIONS / 8] = {0};
    static uint32_t places[CONNECTIONS]; /* of those that have been met */
    size_t kept = 0;
    bool is_plain = true;
    for (size_t row = 0; row < *count; row++) {
        uint16_t at = connection_of(brought[row].lease);
        bool was_met = is_met[at / 8] >> at % 8 & 1;
        if (!was_met || brought[places[at]].seat != brought[row].seat) places[at] = kept++, is_plain &= !was_met;
        is_met[at / 8] |= 1 << at % 8;
        brought[places[at]] = brought[row];
    }
    return *count = kept, is_plain;
}

/* Leaves the last of each name among one round's. Returns how many that is. */
static size_t drop_repeats(Brought *brought, size_t count) {
    size_t kept;
    if (count > SORTED_HOLDS && drop_plain_repeats(brought, &count)) return count;
    qsort(brought, count, sizeof *brought, compare_brought);
    for (size_t row = kept = 0; row < count; row++)
        if (row + 1 == count || name_of(&brought[row + 1]) != name_of(&brought[row])) brought[kept++] = brought[row];
    return kept;
}

static PyObject *sort_brought(PyObject *module, PyObject *args) {
    BORROWED(given);
    unsigned char attempt;
    if (!PyArg_ParseTuple(args, "y*b", &given, &attempt)) return NULL;
    size_t count = COUNT(given, Brought), end = 0;
    BUFFER(memory); BUFFER(met); BUFFER(copy);
    Counts sizes = {0};
    Brought *all = given.buf, *sorted = (Brought *)reserve(&copy, given.len);
    for (size_t most = 1024, row = 0; row < count; most *= 16) { /* there are seldom many rounds */
        sizes = new_counts(&memory, Py_MIN(most, count));
        for (row = met.size = 0; row < count && met.size < most * sizeof(Entry *); row++) {
            Entry *round = entry_of(sizes, all[row].key);
            if (!round->count++) append(&met, &round, sizeof round);
        }
    }
    Entry **rounds = (Entry **)met.data;
    for (size_t at = 0; at < met.size / sizeof *rounds; at++) { /* each count becomes the place of the next row, from 1 */
        end += rounds[at]->count;
        rounds[at]->count = end - rounds[at]->count + 1;
    }
    for (size_t row = 0; row < count; row++) {
        Brought *to = &sorted[entry_of(sizes, all[row].key)->count++ - 1];
        *to = all[row], to->order = row;
    }
    OWNED list = PyList_New(0);
    for (size_t at = 0, start = 0; list && at < met.size / sizeof *rounds; start = rounds[at++]->count - 1)
        if (add_to_list(list, round_of(sorted + start, drop_repeats(sorted + start, rounds[at]->count - 1 - start), attempt))) return NULL;
    return Py_XNewRef(list);
}

static PyObject *lease_and_seat(Holds holds, size_t row) { return Py_BuildValue("LL", (long long)holds.leases[row], (long long)holds.seats[row]); }

static PyObject *find_new(PyObject *module, PyObject *args) {
    Holds holds, known;
    BORROWED(zones);
    if (!PyArg_ParseTuple(args, "O&y*O&", to_holds, &holds, &zones, to_holds, &known)) return NULL;
    REQUIRE((size_t)zones.len == holds.count);
    uint8_t may_match[CONNECTIONS / 8] = {0};
    for (size_t row = 0; row < holds.count; row++) may_match[connection_of(holds.leases[row]) / 8] |= 1 << (holds.leases[row] & 7);
    OWNED names = PySet_New(NULL);
    if (!names) return NULL;
    for (size_t row = 0; row < known.count; row++)
        if (may_match[connection_of(known.leases[row]) / 8] >> (known.leases[row] & 7) & 1 && add_to_set(names, lease_and_seat(known, row)))
            return NULL;
    BUFFER(marks); BUFFER(their_zones);
    uint8_t *is_new = (uint8_t *)reserve(&marks, holds.count);
    for (size_t row = 0; row < holds.count; row++) {
        OWNED name = PySet_GET_SIZE(names) ? lease_and_seat(holds, row) : Py_NewRef(Py_None);
        if (!name) return NULL;
        if ((is_new[row] = !PySet_Contains(names, name))) append(&their_zones, &AT(zones, char, row), 1);
    }
    return Py_BuildValue("Ny#", kept_rows(holds, is_new, their_zones.size), BYTES(their_zones));
}

static PyMethodDef functions[] = {
    {"find_turns", find_turns, METH_VARARGS, NULL},
    {"pick", pick, METH_VARARGS, NULL},
    {"find_strangers", find_strangers, METH_VARARGS, NULL},
    {"fewest_slots", fewest_slots, METH_VARARGS, NULL},
    {"count_tasks", count_tasks, METH_VARARGS, NULL},
    {"make", make, METH_VARARGS, NULL},
    {"note_brought", note_brought, METH_VARARGS, NULL},
    {"sort_brought", sort_brought, METH_VARARGS, NULL},
    {"find_new", find_new, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__dealing(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_dealing", NULL, -1, functions};
    return PyModule_Create(&definition);
}
