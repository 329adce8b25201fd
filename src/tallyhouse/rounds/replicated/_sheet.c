/* What every replica keeps of a round's results, and how logged runs get there and back out.
 *
 * run_rules.py is the definition of all that this does. */

#include "runs.h"
#include <structmember.h>

#define LARGE_BYTES (1 << 20) /* past which a buffer grows by a quarter, as unused room may count against a limit */

/* With no view of it, a large buffer grows by moving pages and not by copying them. */
static int make_room(RoundResults *sheet, Py_ssize_t size) {
    if (sheet->accepted_bytes && Py_REFCNT(sheet->accepted_runs) == 1) {
        if (_PyBytes_Resize(&sheet->accepted_runs, size) < 0)
            Py_FatalError("out of memory");
        return 0;
    }
    PyObject *larger = PyBytes_FromStringAndSize(NULL, size);
    if (!larger)
        return -1;
    memcpy(PyBytes_AS_STRING(larger), PyBytes_AS_STRING(sheet->accepted_runs), sheet->accepted_bytes);
    Py_SETREF(sheet->accepted_runs, larger);
    return 0;
}

/* Accepted runs are only added at the end, so whoever has a view of them sees no change. */
static int accept_run(RoundResults *sheet, const Run *run) {
    Py_ssize_t size = sheet->accepted_bytes + run_bytes(run);
    if (size > PyBytes_GET_SIZE(sheet->accepted_runs)) {
        Py_ssize_t usual = sheet->fanout * sizeof(Row) * 5 / 4;
        if (make_room(sheet, Py_MAX(usual, size + (size < LARGE_BYTES ? size : size / 4))) < 0)
            return -1;
    }
    memcpy(PyBytes_AS_STRING(sheet->accepted_runs) + sheet->accepted_bytes, run, run_bytes(run));
    sheet->accepted_bytes = size;
    Load *load = run->outcome == (uint32_t)run->origin ? &sheet->fresh : &sheet->late;
    load->count += run->count;
    load->blob_bytes += run->blob_bytes;
    return 0;
}

static PyObject *sheet_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    RoundResults given = {.rounded = {NAN, NAN, NAN, NAN}};
    PyObject *rounded;
    BORROWED(accepted_runs);
    int sealed;
    if (!PyArg_ParseTuple(args, "(SO!y*)p(ddd)(ddO!nnnnO!n)", &given.cells, &PyDict_Type, &given.others, &accepted_runs,
                          &sealed, &given.started, &given.deadline, &given.expires, &given.low,
                          &given.high, &PyTuple_Type, &rounded, &given.late_room, &given.blob_room,
                          &given.result_room, &given.growth, &PySet_Type, &given.passed, &given.seats_each) ||
        !PyArg_ParseTuple(rounded, "|dddd", given.rounded, given.rounded + 1, given.rounded + 2, given.rounded + 3))
        return NULL;
    given.sealed = sealed;
    given.fanout = PyBytes_GET_SIZE(given.cells) / sizeof(SeatOutcome);
    REQUIRE(given.fanout >= 1 && given.fanout <= MAX_SEATS);
    RoundResults *sheet = (RoundResults *)type->tp_alloc(type, 0);
    if (!sheet)
        return NULL;
    given.ob_base = sheet->ob_base;
    *sheet = given;
    sheet->accepted_runs = PyBytes_FromString("");
    Py_INCREF(given.cells), Py_INCREF(given.others), Py_INCREF(given.passed);
    for (const Run *run = NULL; (run = next_run(&accepted_runs, run)) && accept_run(sheet, run) == 0;)
        continue;
    if (PyErr_Occurred())
        Py_CLEAR(sheet);
    return (PyObject *)sheet;
}

static PyObject *sheet_accepted_runs(RoundResults *sheet, void *unused) {
    OWNED all = PyMemoryView_FromObject(sheet->accepted_runs);
    return all ? PySequence_GetSlice(all, 0, sheet->accepted_bytes) : NULL;
}

static PyObject *sheet_blob_bytes(RoundResults *sheet, void *unused) {
    return PyLong_FromSsize_t(sheet->fresh.blob_bytes + sheet->late.blob_bytes);
}

static PyObject *sheet_seal(RoundResults *sheet, PyObject *unused) {
    Py_ssize_t freed = sheet->accepted_bytes;
    Py_SETREF(sheet->accepted_runs, PyBytes_FromString(""));
    sheet->accepted_bytes = 0, sheet->sealed = true;
    return PyLong_FromSsize_t(freed);
}

static void sheet_free(RoundResults *sheet) {
    Py_DECREF(sheet->cells), Py_DECREF(sheet->others), Py_DECREF(sheet->accepted_runs);
    Py_DECREF(sheet->passed), PyMem_Free(sheet->counted);
    Py_TYPE(sheet)->tp_free(sheet);
}

static PyObject *sheet_ledger(RoundResults *sheet, PyObject *args) {
    unsigned number;
    if (!PyArg_ParseTuple(args, "I", &number))
        return NULL;
    PyObject *ledger = PyBytes_FromStringAndSize(NULL, sheet->fanout * sizeof(Person));
    if (!ledger)
        return NULL;
    Person *people = (Person *)PyBytes_AS_STRING(ledger);
    const SeatOutcome *cells = cells_of(sheet);
    size_t count = 0;
    for (uint32_t seat = 0; seat < sheet->fanout; seat++)
        if (cells[seat].outcome && cells[seat].outcome != number)
            people[count++] = (Person){cells[seat].outcome, seat, cells[seat].worker};
    _PyBytes_Resize(&ledger, count * sizeof(Person));
    return ledger;
}

static PyMemberDef members[] = {
    {"cells", T_OBJECT_EX, offsetof(RoundResults, cells), READONLY},
    {"others", T_OBJECT_EX, offsetof(RoundResults, others), READONLY},
    {0},
};

static PyGetSetDef properties[] = {
    {"accepted_runs", (getter)sheet_accepted_runs},
    {"blob_bytes", (getter)sheet_blob_bytes},
    {0},
};

static PyMethodDef methods[] = {
    {"seal", (PyCFunction)sheet_seal, METH_NOARGS},
    {"ledger", (PyCFunction)sheet_ledger, METH_VARARGS},
    {0},
};

static PyTypeObject RoundResultsType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tallyhouse.rounds.replicated._sheet.RoundResults",
    .tp_basicsize = sizeof(RoundResults),
    .tp_new = sheet_new,
    .tp_dealloc = (destructor)sheet_free,
    .tp_members = members,
    .tp_getset = properties,
    .tp_methods = methods,
};

static RoundResults *find_sheet(PyObject *sheets, uint64_t key) {
    PyObject *sheet = lookup(sheets, key, &RoundResultsType);
    if (!sheet && !PyErr_Occurred())
        PyErr_Format(PyExc_KeyError, "round %llu is not in memory", (unsigned long long)key);
    return (RoundResults *)sheet;
}

/* Whoever else holds the cells, such as a snapshot being written, keeps them as they were. */
static int own_cells(RoundResults *sheet) {
    if (Py_REFCNT(sheet->cells) == 1)
        return 0;
    PyObject *copy = PyBytes_FromStringAndSize(PyBytes_AS_STRING(sheet->cells), PyBytes_GET_SIZE(sheet->cells));
    if (!copy)
        return -1;
    Py_SETREF(sheet->cells, copy);
    return 0;
}

static int set_aside(RoundResults *sheet, unsigned seat, SeatOutcome cell) {
    PyObject *pair = Py_BuildValue("(IK)", seat, (unsigned long long)cell.worker);
    PyObject *outcome = PyLong_FromUnsignedLong(cell.outcome);
    int status = pair && outcome ? PyDict_SetItem(sheet->others, pair, outcome) : -1;
    Py_XDECREF(pair), Py_XDECREF(outcome);
    return status;
}

static int fill_cells(RoundResults *sheet, const Run *run) {
    for (const Row *row = rows_of(run); row < rows_of(run) + run->count; row++)
        fetch_ahead(sheet, row->seat, row->worker);
    if (own_cells(sheet) < 0)
        return -1;
    for (const Row *row = rows_of(run); row < rows_of(run) + run->count; row++) {
        if (row->seat >= sheet->fanout) {
            PyErr_SetString(PyExc_ValueError, "a logged seat is past the fan-out");
            return -1;
        }
        SeatOutcome *cell = cells_of(sheet) + row->seat, old = *cell, new = {row->worker, run->outcome};
        bool takes_cell = !old.outcome || is_receipt(new.outcome);
        if (takes_cell)
            *cell = new;
        if (sheet->counted && is_receipt(new.outcome))
            *filter_word(sheet, new.worker) |= filter_bits(new.worker);
        if (old.outcome && set_aside(sheet, row->seat, takes_cell ? old : new) < 0)
            return -1;
    }
    return 0;
}

static int count_bytes(PyObject *by_job, const Run *run) {
    OWNED job = PyLong_FromUnsignedLongLong(run->origin >> 32);
    PyObject *old = job ? PyDict_GetItemWithError(by_job, job) : NULL;
    OWNED new = PyErr_Occurred() ? NULL : PyLong_FromSsize_t((old ? PyLong_AsSsize_t(old) : 0) + run_bytes(run));
    return new ? PyDict_SetItem(by_job, job, new) : -1;
}

static PyObject *record(PyObject *module, PyObject *args) {
    PyObject *sheets;
    BORROWED(runs);
    if (!PyArg_ParseTuple(args, "O!y*", &PyDict_Type, &sheets, &runs))
        return NULL;
    OWNED added = PyDict_New();
    for (const Run *run = NULL; added && (run = next_run(&runs, run));) {
        RoundResults *origin = find_sheet(sheets, run->origin);
        if (!origin || fill_cells(origin, run) < 0)
            return NULL;
        if (!is_receipt(run->outcome))
            continue;
        uint64_t key = target_of(run->origin, run->outcome);
        RoundResults *target = key == run->origin ? origin : find_sheet(sheets, key);
        if (!target || accept_run(target, run) < 0 || count_bytes(added, run) < 0)
            return NULL;
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(added);
}

typedef struct {
    const Row *row;
    const char *blob;
} Found;

typedef struct {
    Found *found;
    Sorted *order;
    size_t count, room;
    unsigned arrivals[ARRIVAL_BINS];
} Gathering;

static void take_run(Gathering *all, const Run *run) {
    const char *blob = (const char *)(rows_of(run) + run->count), *end = blob + run->blob_bytes;
    for (const Row *row = rows_of(run); row < rows_of(run) + run->count; row++) {
        if (row->kind == KIND_BLOB && row->word > (size_t)(end - blob)) {
            PyErr_SetString(PyExc_ValueError, "a blob overruns its run");
            return;
        }
        all->order[all->count] = (Sorted){(run->origin & 0xFFFFFFFF) << 16 | row->seat, all->count};
        all->found[all->count++] = (Found){row, blob};
        blob += row->kind == KIND_BLOB ? row->word : 0;
    }
    if (run->outcome == (uint32_t)run->origin)
        all->arrivals[run->arrival_bin] += run->count;
}

/* Takes the runs that this round counts, or only counts their rows if there is nowhere to put them yet. */
static int walk(const Py_buffer *runs, uint64_t key, Gathering *all) {
    for (const Run *run = NULL; (run = next_run(runs, run));) {
        if (!is_receipt(run->outcome) || target_of(run->origin, run->outcome) != key)
            continue;
        if (all->found)
            take_run(all, run);
        else
            all->room += run->count;
    }
    return PyErr_Occurred() ? -1 : 0;
}

/* Votes repeat a few short values, and equal ones are counted sooner when they are one object. */
#define RECENT_BLOBS 8
#define SHORT_BLOB_BYTES 256

/* The blobs after the first `skip`, until they pass `room` bytes. */
static PyObject *blobs_of(const Found *found, const Sorted *order, size_t count, Py_ssize_t skip, Py_ssize_t room) {
    PyObject *blobs = PyList_New(0), *recent[RECENT_BLOBS];
    size_t known = 0;
    for (size_t i = 0; blobs && i < count && room >= 0; i++) {
        const Found *one = found + order[i].index;
        if (one->row->kind != KIND_BLOB || skip-- > 0)
            continue;
        Py_ssize_t size = one->row->word;
        room -= size;
        PyObject *blob = NULL;
        for (size_t k = 0; k < known && !blob; k++)
            if (PyBytes_GET_SIZE(recent[k]) == size && !memcmp(PyBytes_AS_STRING(recent[k]), one->blob, size))
                blob = Py_NewRef(recent[k]);
        if (!blob && (blob = PyBytes_FromStringAndSize(one->blob, size)))
            if (known < RECENT_BLOBS && size <= SHORT_BLOB_BYTES)
                recent[known++] = blob;
        if (append_new(blobs, blob) < 0)
            Py_CLEAR(blobs);
    }
    return blobs;
}

static PyObject *columns_of(const Gathering *all, const Sorted *order, Py_ssize_t skip, Py_ssize_t room) {
    PyObject *people = PyBytes_FromStringAndSize(NULL, all->count * sizeof(Person));
    PyObject *kinds = PyBytes_FromStringAndSize(NULL, all->count);
    PyObject *words = PyBytes_FromStringAndSize(NULL, all->count * sizeof(uint64_t));
    for (size_t i = 0; people && kinds && words && i < all->count; i++) {
        const Row *row = all->found[order[i].index].row;
        ((Person *)PyBytes_AS_STRING(people))[i] = (Person){order[i].key >> 16, row->seat, row->worker};
        PyBytes_AS_STRING(kinds)[i] = row->kind;
        ((uint64_t *)PyBytes_AS_STRING(words))[i] = row->word;
    }
    PyObject *arrivals = PyList_New(0);
    for (int bin = 0; arrivals && bin < ARRIVAL_BINS; bin++)
        if (append_new(arrivals, PyLong_FromUnsignedLong(all->arrivals[bin])) < 0)
            Py_CLEAR(arrivals);
    PyObject *blobs = blobs_of(all->found, order, all->count, skip, room);
    return Py_BuildValue("(NNNNN)", people, kinds, words, blobs, arrivals);
}

static PyObject *gather(PyObject *module, PyObject *args) {
    BORROWED(accepted_runs); BORROWED(runs);
    PyObject *columns = NULL;
    unsigned long long key;
    Py_ssize_t skip, room;
    if (!PyArg_ParseTuple(args, "Ky*y*nn", &key, &accepted_runs, &runs, &skip, &room))
        return NULL;
    Gathering all = {0};
    if (walk(&accepted_runs, key, &all) < 0 || walk(&runs, key, &all) < 0)
        return NULL;
    all.found = PyMem_New(Found, all.room), all.order = PyMem_New(Sorted, 2 * all.room);
    if (!all.found || !all.order)
        PyErr_NoMemory();
    else if (walk(&accepted_runs, key, &all) == 0 && walk(&runs, key, &all) == 0)
        columns = columns_of(&all, sort(all.order, all.count), skip, room);
    PyMem_Free(all.found), PyMem_Free(all.order);
    return columns;
}

#define MOST_WHOLE_SEATS 127 /* so that MessagePack has each count of arrivals in one byte */

typedef struct {
    uint64_t key;
    RoundResults *sheet;
    Found *seats;
    Py_ssize_t count, blob_bytes; /* the count is past the fan-out if the round has late work */
    uint8_t arrivals[3 + ARRIVAL_BINS];
} Whole;

static void take_seats(Whole *whole, const Run *run) {
    const char *blob = (const char *)(rows_of(run) + run->count), *end = blob + run->blob_bytes;
    for (const Row *row = rows_of(run); row < rows_of(run) + run->count; row++) {
        bool overruns = row->kind == KIND_BLOB && row->word > (size_t)(end - blob);
        if (run->origin != whole->key || overruns || row->seat >= whole->sheet->fanout || whole->seats[row->seat].row) {
            whole->count = MAX_SEATS + 1;
            return;
        }
        whole->seats[row->seat] = (Found){row, blob};
        blob += row->kind == KIND_BLOB ? row->word : 0;
    }
    whole->count += run->count, whole->blob_bytes += run->blob_bytes;
    whole->arrivals[3 + run->arrival_bin] += run->count;
}

static PyObject *name_lines(const Whole *whole, PyObject *names, Buffer *lines) {
    lines->size = 0;
    for (Py_ssize_t seat = 0, size; seat < whole->count; seat++) {
        OWNED worker = PyLong_FromUnsignedLongLong(whole->seats[seat].row->worker);
        OWNED name = worker ? PyObject_GetItem(names, worker) : NULL;
        const char *text = name ? PyUnicode_AsUTF8AndSize(name, &size) : NULL;
        if (!text || !size)
            return text ? Py_NewRef(Py_None) : NULL;
        append(lines, text, size), append(lines, "\n", 1);
    }
    return PyBytes_FromStringAndSize(lines->data, lines->size);
}

static PyObject *columns_of_whole(const Whole *whole, PyObject *names, Buffer *lines) {
    Person people[MOST_WHOLE_SEATS];
    uint64_t words[MOST_WHOLE_SEATS];
    char kinds[MOST_WHOLE_SEATS];
    OWNED blobs = PyList_New(0);
    for (Py_ssize_t seat = 0; blobs && seat < whole->count; seat++) {
        const Row *row = whole->seats[seat].row;
        people[seat] = (Person){whole->key, seat, row->worker}, kinds[seat] = row->kind, words[seat] = row->word;
        if (row->kind == KIND_BLOB && append_new(blobs, PyBytes_FromStringAndSize(whole->seats[seat].blob, row->word)) < 0)
            return NULL;
    }
    OWNED its_names = blobs ? name_lines(whole, names, lines) : NULL;
    if (!its_names)
        return NULL;
    OWNED its_people = PyBytes_FromStringAndSize((char *)people, whole->count * sizeof(Person));
    OWNED its_kinds = PyBytes_FromStringAndSize(kinds, whole->count);
    OWNED its_words = PyBytes_FromStringAndSize((char *)words, whole->count * sizeof(uint64_t));
    OWNED arrivals = PyBytes_FromStringAndSize((char *)whole->arrivals, sizeof whole->arrivals);
    return PyErr_Occurred() ? NULL : PyTuple_Pack(6, its_people, its_kinds, its_words, blobs, arrivals, its_names);
}

static int by_key(const void *key, const void *item) {
    return (*(const uint64_t *)key > ((const Sorted *)item)->key) - (*(const uint64_t *)key < ((const Sorted *)item)->key);
}

static PyObject *gather_whole(PyObject *module, PyObject *args) {
    PyObject *sheets, *keys, *names;
    Py_ssize_t room, seats = 0;
    BORROWED(runs);
    if (!PyArg_ParseTuple(args, "O!O!y*On", &PyDict_Type, &sheets, &PyList_Type, &keys, &runs, &names, &room))
        return NULL;
    BUFFER(of_rounds); BUFFER(of_order); BUFFER(of_seats); BUFFER(lines);
    size_t count = PyList_GET_SIZE(keys);
    Whole *rounds = (Whole *)reserve(&of_rounds, count * sizeof(Whole));
    Sorted *order = (Sorted *)reserve(&of_order, 2 * count * sizeof(Sorted));
    for (size_t i = 0; i < count; i++) {
        uint64_t key = PyLong_AsUnsignedLongLong(PyList_GET_ITEM(keys, i));
        RoundResults *sheet = PyErr_Occurred() ? NULL : find_sheet(sheets, key);
        if (!sheet)
            return NULL;
        REQUIRE(sheet->fanout <= MOST_WHOLE_SEATS);
        __builtin_prefetch(sheet->accepted_runs);
        rounds[i] = (Whole){key, sheet, .arrivals = {0xDC, 0, ARRIVAL_BINS}}, order[i] = (Sorted){key, i};
        seats += sheet->fanout;
    }
    Found *next = memset(reserve(&of_seats, seats * sizeof(Found)), 0, seats * sizeof(Found));
    for (Whole *whole = rounds; whole < rounds + count; next += whole++->sheet->fanout) {
        Py_buffer accepted = {.buf = PyBytes_AS_STRING(whole->sheet->accepted_runs), .len = whole->sheet->accepted_bytes};
        whole->seats = next;
        for (const Run *run = NULL; (run = next_run(&accepted, run));)
            take_seats(whole, run);
    }
    order = sort(order, count);
    for (const Run *run = NULL; (run = next_run(&runs, run));) {
        uint64_t key = target_of(run->origin, run->outcome);
        const Sorted *found = is_receipt(run->outcome) ? bsearch(&key, order, count, sizeof(Sorted), by_key) : NULL;
        if (found)
            take_seats(rounds + found->index, run);
    }
    OWNED all = PyErr_Occurred() ? NULL : PyList_New(0);
    for (Whole *whole = rounds; all && whole < rounds + count; whole++) {
        bool fits = whole->count == whole->sheet->fanout && whole->blob_bytes <= room;
        if (append_new(all, fits ? columns_of_whole(whole, names, &lines) : Py_NewRef(Py_None)) < 0)
            return NULL;
    }
    return Py_XNewRef(all);
}

static PyObject *seat_bitmap(const Run *run) {
    size_t size = 0;
    for (const Row *row = rows_of(run); row < rows_of(run) + run->count; row++)
        size = Py_MAX(size, (size_t)row->seat / 8 + 1);
    PyObject *bitmap = PyBytes_FromStringAndSize(NULL, size);
    if (!bitmap)
        return NULL;
    uint8_t *bits = memset(PyBytes_AS_STRING(bitmap), 0, size);
    for (const Row *row = rows_of(run); row < rows_of(run) + run->count; row++)
        bits[row->seat / 8] |= 1 << row->seat % 8;
    return bitmap;
}

static PyObject *seats_by_outcome(PyObject *module, PyObject *args) {
    PyObject *wanted;
    BORROWED(runs);
    if (!PyArg_ParseTuple(args, "y*O!", &runs, &PyDict_Type, &wanted))
        return NULL;
    OWNED found = PyList_New(0);
    for (const Run *run = NULL; found && (run = next_run(&runs, run));) {
        OWNED origin = PyLong_FromUnsignedLongLong(run->origin);
        int is_wanted = origin ? PyDict_Contains(wanted, origin) : -1;
        if (is_wanted < 0)
            return NULL;
        if (is_wanted && append_new(found, Py_BuildValue("(OIN)", origin, run->outcome, seat_bitmap(run))) < 0)
            return NULL;
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(found);
}

static PyObject *rounds_given_blobs(PyObject *module, PyObject *args) {
    BORROWED(runs);
    if (!PyArg_ParseTuple(args, "y*", &runs))
        return NULL;
    OWNED keys = PyList_New(0);
    for (const Run *run = NULL; keys && (run = next_run(&runs, run));)
        if (run->blob_bytes && append_new(keys, PyLong_FromUnsignedLongLong(target_of(run->origin, run->outcome))) < 0)
            return NULL;
    return PyErr_Occurred() ? NULL : Py_NewRef(keys);
}

static PyObject *spans_by_target(PyObject *module, PyObject *args) {
    BORROWED(runs);
    if (!PyArg_ParseTuple(args, "y*", &runs))
        return NULL;
    OWNED found = PyDict_New();
    for (const Run *run = NULL; found && (run = next_run(&runs, run));) {
        if (!is_receipt(run->outcome))
            continue;
        OWNED key = PyLong_FromUnsignedLongLong(target_of(run->origin, run->outcome));
        PyObject *theirs = key ? PyDict_GetItemWithError(found, key) : NULL;
        if (PyErr_Occurred())
            return NULL;
        Py_ssize_t start = (const char *)run - (const char *)runs.buf;
        OWNED span = Py_BuildValue("(nn)", theirs ? PyLong_AsSsize_t(PyTuple_GET_ITEM(theirs, 0)) : start,
                                   start + (Py_ssize_t)run_bytes(run));
        if (!span || PyDict_SetItem(found, key, span) < 0)
            return NULL;
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(found);
}

static PyObject *origins(PyObject *module, PyObject *args) {
    BORROWED(runs);
    if (!PyArg_ParseTuple(args, "y*", &runs))
        return NULL;
    OWNED keys = PyList_New(0);
    for (const Run *run = NULL; keys && (run = next_run(&runs, run));)
        if (append_new(keys, PyLong_FromUnsignedLongLong(run->origin)) < 0)
            return NULL;
    return PyErr_Occurred() ? NULL : Py_NewRef(keys);
}

static PyMethodDef functions[] = {
    {"spans_by_target", spans_by_target, METH_VARARGS},
    {"origins", origins, METH_VARARGS},
    {"rounds_given_blobs", rounds_given_blobs, METH_VARARGS},
    {"record", record, METH_VARARGS},
    {"gather_whole", gather_whole, METH_VARARGS},
    {"gather", gather, METH_VARARGS},
    {"seats_by_outcome", seats_by_outcome, METH_VARARGS},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_sheet", .m_methods = functions};

PyMODINIT_FUNC PyInit__sheet(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &RoundResultsType) < 0)
        Py_CLEAR(module);
    return module;
}
