/* A relay's work for each task, result and outcome. _tasks.pyi describes the methods. */

#include "../model/outcome.h"
#include "../wire/boxes.h"
#include "../wire/mesh.h"
#include "../wire/relay.h"
#include "kept.h"

#define ENTRY_BYTES 160            /* for a kept task, with its share of free places, besides its blob */
#define FRAME_BLOB_BYTES (2 << 20) /* a ROWS frame ends with the blob that takes it past this */
#define BULKY_WAIT_MS 10000         /* in the HELD for a bulky result, whose deadline is not kept */
#define LONGEST_MS (1ull << 40)

typedef struct {
    double written;
    int64_t kept_bytes;
    uint16_t given, done_at_join;
    uint8_t greeted, welcomed, filled;
} Worker;

enum { WORKERS, DONE, RECEIVED, IS_DRAINING, IS_READY, IS_LIVE, HEARD, COLUMNS };

/* The columns are borrowed once, since that costs more than a look at forty workers. */
typedef struct {
    PyObject_HEAD
    Py_buffer columns[COLUMNS];
    size_t size;
    Kept *kept;
    Box *boxes;
    WorkerState *states; /* as last described */
} Tasks;

#define WORKER(number) (&AT(tasks->columns[WORKERS], Worker, number))
#define OF(column, type, number) AT(tasks->columns[column], type, number)

/* Keep a row, unless its task already has a result. Returns the task's entry, or NULL with an exception. */
static Entry *keep(Tasks *tasks, size_t number, Row row, const char *blob, size_t blob_bytes) {
    Entry *entry = room_for(&tasks->kept[number], &row);
    int is_new = !entry->row.kind;
    if (!is_new && entry->row.kind != KIND_HELD) return entry;
    if (blob_bytes) {
        if (!(entry->result = PyBytes_FromStringAndSize(NULL, sizeof row + blob_bytes))) return NULL;
        memcpy(mempcpy(PyBytes_AS_STRING(entry->result), &row, sizeof row), blob, blob_bytes);
    }
    entry->row = row;
    tasks->kept[number].count += is_new;
    WORKER(number)->kept_bytes += blob_bytes + (is_new ? ENTRY_BYTES : 0);
    return entry;
}

/* Each batch first asks for all its tasks' entries, so that the waits for memory overlap. */
static inline __attribute__((always_inline)) void fetch(Tasks *tasks, size_t number, const void *key) {
    const Kept *kept = number < tasks->size ? &tasks->kept[number] : NULL;
    if (!kept || !kept->places) return;
    const char *home = (const char *)&kept->entries[home_of(kept, key)];
    __builtin_prefetch(home), __builtin_prefetch(home + 64);
}

static size_t blob_bytes_of(const Entry *entry) { return entry->result ? PyBytes_GET_SIZE(entry->result) - sizeof(Row) : 0; }

/* Forget a task if it is running, or else if it has a result. */
static void forget(Tasks *tasks, size_t number, const void *ticket, int running) {
    Entry *entry = find(&tasks->kept[number], ticket);
    if (!entry || (entry->row.kind == KIND_HELD) != running) return;
    WORKER(number)->kept_bytes -= ENTRY_BYTES + blob_bytes_of(entry);
    take_out(&tasks->kept[number], entry);
}

/* Add a kept result to the list of bulky ones. Returns -1 with an exception. */
static int set_aside(PyObject *bulky, size_t number, const Entry *entry, int is_late) {
    OWNED bare = entry->result ? NULL : PyBytes_FromStringAndSize((char *)&entry->row, sizeof(Row));
    OWNED item = Py_BuildValue("nON", number, entry->result ? entry->result : bare, PyBool_FromLong(is_late));
    return item ? PyList_Append(bulky, item) : -1;
}

static void end_rows(Buffer *frames, Buffer *rows, Buffer *blobs) {
    if (!rows->size) return;
    add_header(frames, rows->size + blobs->size, ROWS, rows->size / sizeof(Sent));
    append(frames, rows->data, rows->size);
    if (blobs->size) append(frames, blobs->data, blobs->size);
    rows->size = blobs->size = 0;
}

static void add_row(Buffer *frames, Buffer *rows, Buffer *blobs, Sent one, const char *blob, size_t blob_bytes) {
    append(rows, &one, sizeof one);
    if (blob_bytes) append(blobs, blob, blob_bytes);
    if (rows->size == FRAME_ROWS * sizeof(Sent) || blobs->size > FRAME_BLOB_BYTES) end_rows(frames, rows, blobs);
}

static PyObject *inventory(Tasks *tasks, PyObject *args) {
    double now;
    if (!PyArg_ParseTuple(args, "d", &now)) return NULL;
    BUFFER(frames); BUFFER(rows); BUFFER(blobs);
    OWNED bulky = PyList_New(0);
    if (!bulky) return NULL;
    uint64_t now_ms = now * 1000;
    for (size_t number = 0; number < tasks->size; number++)
        for (size_t at = 0; at < tasks->kept[number].places; at++) {
            const Entry *entry = &tasks->kept[number].entries[at];
            if (!entry->row.kind) continue;
            Sent one = {entry->row, number};
            size_t blob_bytes = blob_bytes_of(entry);
            if (one.row.kind == KIND_HELD) one.row.word = one.row.word > now_ms ? one.row.word - now_ms : 0;
            if (blob_bytes > BULKY_BYTES) {
                if (set_aside(bulky, number, entry, 0)) return NULL;
                one.row.kind = KIND_HELD, one.row.word = BULKY_WAIT_MS, blob_bytes = 0;
            }
            add_row(&frames, &rows, &blobs, one, blob_bytes ? PyBytes_AS_STRING(entry->result) + sizeof(Row) : "", blob_bytes);
        }
    end_rows(&frames, &rows, &blobs);
    return Py_BuildValue("y#O", BYTES(frames), bulky);
}

static PyObject *take_rows(Tasks *tasks, PyObject *args) {
    BORROWED(sent);
    PyObject *all_blobs;
    double now;
    if (!PyArg_ParseTuple(args, "y*O!d", &sent, &PyList_Type, &all_blobs, &now)) return NULL;
    BUFFER(frames); BUFFER(rows); BUFFER(blobs);
    OWNED bulky = PyList_New(0);
    if (!bulky) return NULL;
    uint64_t now_ms = now * 1000;
    for (size_t at = 0; at < COUNT(sent, Sent); at++) fetch(tasks, AT(sent, Sent, at).sender, &AT(sent, Sent, at));
    for (size_t at = 0; at < COUNT(sent, Sent); at++) {
        Sent one = AT(sent, Sent, at);
        REQUIRE(one.sender < tasks->size && one.row.kind);
        Worker *worker = WORKER(one.sender);
        char *blob = NULL;
        Py_ssize_t blob_bytes = 0;
        if (has_blob(one.row.kind)) {
            PyObject *item = PyList_GetItem(all_blobs, one.row.word);
            if (!item || PyBytes_AsStringAndSize(item, &blob, &blob_bytes)) return NULL;
            one.row.word = blob_bytes;
        }
        if (one.row.kind >= KIND_RETRYING) { /* not kept for the next link: a hint, or a note that its worker resends */
            if (one.row.kind == KIND_RETRYING) one.row.word = Py_MIN(blob_bytes, RETRYING_BYTES);
            if (worker->welcomed) add_row(&frames, &rows, &blobs, one, blob + blob_bytes - one.row.word, one.row.word);
            continue;
        }
        if (blob_bytes > BULKY_BYTES && worker->welcomed) {
            const Entry *entry = find(&tasks->kept[one.sender], &one.row);
            int is_late = entry && entry->row.kind == KIND_HELD && entry->row.word < now_ms;
            entry = keep(tasks, one.sender, one.row, blob, blob_bytes);
            if (!entry || set_aside(bulky, one.sender, entry, is_late)) return NULL;
            continue;
        }
        Row kept = one.row;
        if (kept.kind == KIND_HELD) kept.word = Py_MIN(kept.word, LONGEST_MS) + now_ms;
        if (kept.kind == KIND_RELEASED) forget(tasks, one.sender, &kept, 1);
        else if (!keep(tasks, one.sender, kept, blob, blob_bytes)) return NULL;
        if (worker->welcomed) add_row(&frames, &rows, &blobs, one, blob, blob_bytes);
    }
    end_rows(&frames, &rows, &blobs);
    return Py_BuildValue("y#O", BYTES(frames), bulky);
}

static PyObject *take_answers(Tasks *tasks, PyObject *args) {
    BORROWED(answers);
    if (!PyArg_ParseTuple(args, "y*", &answers)) return NULL;
    REQUIRE(answers.len % sizeof(Answer) == 0);
    BUFFER(table); BUFFER(data);
    for (size_t at = 0; at < COUNT(answers, Answer); at++) {
        const Answer *answer = &AT(answers, Answer, at);
        REQUIRE(answer->number < tasks->size);
        fetch(tasks, answer->number, &answer->outcome);
        __builtin_prefetch(tasks->boxes[answer->number].rows + WORKER(answer->number)->filled, 1);
    }
    for (size_t at = 0; at < COUNT(answers, Answer); at++) {
        Answer answer = AT(answers, Answer, at);
        Worker *worker = WORKER(answer.number);
        if (!worker->welcomed) continue;
        forget(tasks, answer.number, &answer.outcome, answer.outcome.outcome == CANCELLED);
        put_in_box(&table, &data, answer.number, &tasks->boxes[answer.number], &worker->filled, answer.outcome);
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyObject *take_offers(Tasks *tasks, PyObject *args) {
    BORROWED(payload);
    Py_ssize_t offer_count, age_ms;
    double now;
    if (!PyArg_ParseTuple(args, "w*nnd", &payload, &offer_count, &age_ms, &now)) return NULL;
    REQUIRE(offer_count <= LINK_OFFERS && age_ms >= 0);
    BUFFER(table); BUFFER(data);
    Encoded offers[LINK_OFFERS];
    uint64_t deadlines_ms[LINK_OFFERS];
    const char *next = payload.buf, *end = next + payload.len;
    for (Py_ssize_t at = 0; at < offer_count; at++) {
        REQUIRE((size_t)(end - next) >= sizeof(OfferHead));
        OfferHead head = *(OfferHead *)next;
        next += sizeof head;
        REQUIRE(end - next >= head.size);
        age_offer((uint8_t *)next, head.size, age_ms);
        offers[at] = (Encoded){next, head.size};
        deadlines_ms[at] = (uint64_t)(now * 1000) + head.due_ms;
        share_offer(&data, &offers[at]);
        next += head.size;
    }
    REQUIRE((end - next) % sizeof(LinkTask) == 0);
    for (const LinkTask *task = (LinkTask *)next; task < (LinkTask *)end; task++) fetch(tasks, task->number, &task->ticket);
    for (const LinkTask *task = (LinkTask *)next; task < (LinkTask *)end;) { /* each pass makes one frame */
        size_t number = task->number, count = 0;
        REQUIRE(number < tasks->size);
        Worker *worker = WORKER(number);
        if (!worker->welcomed) {
            task++;
            continue;
        }
        Ticket tickets[MOST_OFFERS];
        const Encoded *chosen[MOST_OFFERS];
        for (; task < (LinkTask *)end && task->number == number && count < MOST_OFFERS; task++, count++) {
            REQUIRE(task->offer < offer_count);
            tickets[count] = task->ticket;
            chosen[count] = &offers[task->offer];
            keep(tasks, number, (Row){task->ticket, KIND_HELD, deadlines_ms[task->offer]}, NULL, 0);
        }
        worker->given += count;
        worker->written = now;
        add_tasks(&table, &data, number, &tasks->boxes[number], &worker->filled, tickets, chosen, count);
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyObject *collect(Tasks *tasks, PyObject *args) {
    Py_ssize_t top;
    int prompt;
    double due_before, now;
    if (!PyArg_ParseTuple(args, "npdd", &top, &prompt, &due_before, &now)) return NULL;
    REQUIRE((size_t)top <= tasks->size);
    BUFFER(table); BUFFER(data);
    for (Py_ssize_t number = 0; number < top; number++) {
        Worker *worker = WORKER(number);
        int waits = prompt || worker->given == OF(DONE, uint16_t, number) || OF(IS_DRAINING, uint8_t, number);
        if (!worker->greeted || !(worker->written < due_before || (worker->filled && waits))) continue;
        size_t start = data.size;
        if (!worker->filled) add_header(&data, 0, BEAT, 0);
        empty_box(&data, &tasks->boxes[number], &worker->filled);
        add_span(&table, number, start, data.size);
        worker->written = now;
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyObject *are_as_judged(Tasks *tasks, PyObject *args) {
    Py_ssize_t top;
    double now, overdue_s;
    if (!PyArg_ParseTuple(args, "ndd", &top, &now, &overdue_s)) return NULL;
    REQUIRE((size_t)top <= tasks->size);
    for (Py_ssize_t number = 0; number < top; number++) {
        int is_heard = OF(IS_READY, uint8_t, number) && now - OF(HEARD, double, number) <= overdue_s;
        if (is_heard != OF(IS_LIVE, uint8_t, number)) Py_RETURN_FALSE;
    }
    Py_RETURN_TRUE;
}

static PyObject *describe(Tasks *tasks, PyObject *args) {
    Py_ssize_t top;
    double now;
    if (!PyArg_ParseTuple(args, "nd", &top, &now)) return NULL;
    REQUIRE((size_t)top <= tasks->size);
    int changed = 0;
    long long kept_bytes = 0;
    for (Py_ssize_t number = 0; number < top; number++) {
        Worker *worker = WORKER(number);
        WorkerState state = {0}, *last = &tasks->states[number];
        if (worker->welcomed) {
            double silence = (now - OF(HEARD, double, number)) * SILENCE_UNITS_PER_S;
            state.done = OF(DONE, uint16_t, number) - worker->done_at_join;
            state.received = OF(RECEIVED, uint16_t, number) - worker->done_at_join;
            state.silence = silence > 0 ? Py_MIN(silence, UINT8_MAX) : 0;
            state.flags = WELCOMED | (OF(IS_READY, uint8_t, number) ? READY : 0) | (OF(IS_LIVE, uint8_t, number) ? LIVE : 0) |
                          (OF(IS_DRAINING, uint8_t, number) ? DRAINING : 0);
        }
        changed |= state.done != last->done || state.flags != last->flags;
        kept_bytes += worker->kept_bytes;
        *last = state;
    }
    return Py_BuildValue("NLy#", PyBool_FromLong(changed), kept_bytes, tasks->states, top * sizeof(WorkerState));
}

static PyObject *clear(Tasks *tasks, PyObject *args) {
    Py_ssize_t number;
    if (!PyArg_ParseTuple(args, "n", &number)) return NULL;
    REQUIRE((size_t)number < tasks->size);
    clear_kept(&tasks->kept[number]);
    *WORKER(number) = (Worker){0};
    OF(DONE, uint16_t, number) = OF(IS_DRAINING, uint8_t, number) = OF(IS_READY, uint8_t, number) = OF(IS_LIVE, uint8_t, number) = 0;
    Py_RETURN_NONE;
}

static void free_tasks(Tasks *tasks) {
    for (size_t number = 0; tasks->kept && number < tasks->size; number++) clear_kept(&tasks->kept[number]);
    for (size_t at = 0; at < COLUMNS; at++) PyBuffer_Release(&tasks->columns[at]);
    PyMem_Free(tasks->kept), PyMem_Free(tasks->boxes), PyMem_Free(tasks->states);
    Py_TYPE(tasks)->tp_free(tasks);
}

static PyObject *new_tasks(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    static const size_t widths[COLUMNS] = {sizeof(Worker), 2, 2, 1, 1, 1, sizeof(double)};
    REQUIRE(PyTuple_GET_SIZE(args) == COLUMNS);
    OWNED made = type->tp_alloc(type, 0);
    Tasks *tasks = (Tasks *)made;
    if (!made) return NULL;
    for (size_t at = 0; at < COLUMNS; at++) {
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(args, at), &tasks->columns[at], PyBUF_WRITABLE)) return NULL;
        tasks->size = COUNT(tasks->columns[WORKERS], Worker);
        REQUIRE((size_t)tasks->columns[at].len == tasks->size * widths[at]);
    }
    tasks->kept = PyMem_Calloc(tasks->size, sizeof(Kept));
    tasks->boxes = PyMem_Calloc(tasks->size, sizeof(Box));
    tasks->states = PyMem_Calloc(tasks->size, sizeof(WorkerState));
    return tasks->kept && tasks->boxes && tasks->states ? Py_NewRef(made) : PyErr_NoMemory();
}

static PyMethodDef methods[] = {
    {"inventory", (PyCFunction)inventory, METH_VARARGS, NULL},
    {"take_rows", (PyCFunction)take_rows, METH_VARARGS, NULL},
    {"take_answers", (PyCFunction)take_answers, METH_VARARGS, NULL},
    {"take_offers", (PyCFunction)take_offers, METH_VARARGS, NULL},
    {"collect", (PyCFunction)collect, METH_VARARGS, NULL},
    {"are_as_judged", (PyCFunction)are_as_judged, METH_VARARGS, NULL},
    {"describe", (PyCFunction)describe, METH_VARARGS, NULL},
    {"clear", (PyCFunction)clear, METH_VARARGS, NULL},
    {NULL},
};

static PyTypeObject TasksType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tallyhouse.relay._tasks.Tasks", .tp_basicsize = sizeof(Tasks),
    .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = new_tasks, .tp_dealloc = (destructor)free_tasks, .tp_methods = methods,
};

PyMODINIT_FUNC PyInit__tasks(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tasks", NULL, -1, NULL};
    OWNED module = PyModule_Create(&definition);
    return !module || PyModule_AddType(module, &TasksType) ? NULL : Py_NewRef(module);
}
