/* A relay's work for each task, result and outcome. _tasks.pyi describes the functions. */

#include "../model/outcome.h"
#include "../wire/boxes.h"
#include "../wire/mesh.h"
#include "../wire/relay.h"

#define KEY_BYTES 12               /* a ticket's job, round and seat */
#define ENTRY_BYTES 160            /* what Python spends on a kept task, besides its blob */
#define FRAME_BLOB_BYTES (2 << 20) /* a ROWS frame ends with the blob that takes it past this */
#define BULKY_WAIT_MS 10000         /* in the HELD for a bulky result, whose deadline is not kept */
#define LONGEST_MS (1ull << 40)

typedef struct {
    double written;
    int64_t kept_bytes;
    uint16_t given, done_at_join;
    uint8_t greeted, welcomed, filled;
} Worker;

/* A worker's dict of kept tasks, or NULL with an exception. */
static PyObject *tasks_of(PyObject *all, size_t number) {
    PyObject *tasks = PyList_GetItem(all, number);
    if (!tasks) return NULL;
    REQUIRE(PyDict_Check(tasks));
    return tasks;
}

static int is_running(PyObject *entry) {
    return PyBytes_Check(entry) && PyBytes_GET_SIZE(entry) == sizeof(Row) &&
           ((Row *)PyBytes_AS_STRING(entry))->kind == KIND_HELD;
}

/* Keep a row, unless its task already has a result. These two return -1 with an exception. */
static int keep(PyObject *tasks, Worker *worker, Row row, const char *blob, size_t blob_bytes) {
    OWNED key = PyBytes_FromStringAndSize((char *)&row, KEY_BYTES);
    OWNED entry = PyBytes_FromStringAndSize(NULL, sizeof row + blob_bytes);
    if (!key || !entry) return -1;
    memcpy(PyBytes_AS_STRING(entry), &row, sizeof row);
    if (blob_bytes) memcpy(PyBytes_AS_STRING(entry) + sizeof row, blob, blob_bytes);
    PyObject *kept = PyDict_SetDefault(tasks, key, entry);
    if (!kept) return -1;
    if (kept != entry && !is_running(kept)) return 0;
    worker->kept_bytes += blob_bytes + (kept == entry ? ENTRY_BYTES : 0);
    return kept == entry ? 0 : PyDict_SetItem(tasks, key, entry);
}

/* Forget a task if it is running, or else if it has a result. */
static int forget(PyObject *tasks, Worker *worker, const void *ticket, int running) {
    OWNED key = PyBytes_FromStringAndSize(ticket, KEY_BYTES);
    PyObject *kept = key ? PyDict_GetItemWithError(tasks, key) : NULL;
    if (!kept) return PyErr_Occurred() ? -1 : 0;
    if (is_running(kept) != running) return 0;
    worker->kept_bytes -= ENTRY_BYTES + PyObject_Length(kept) - sizeof(Row);
    return PyDict_DelItem(tasks, key);
}

/* Keep a bulky result, and add it to the list. Returns -1 with an exception. */
static int set_aside(PyObject *bulky, PyObject *tasks, Worker *worker, Sent one, const char *blob, uint64_t now_ms) {
    OWNED key = PyBytes_FromStringAndSize((char *)&one.row, KEY_BYTES);
    if (!key) return -1;
    PyObject *held = PyDict_GetItem(tasks, key);
    int is_late = held && is_running(held) && ((Row *)PyBytes_AS_STRING(held))->word < now_ms;
    if (keep(tasks, worker, one.row, blob, one.row.word)) return -1;
    PyObject *kept = PyDict_GetItem(tasks, key);
    OWNED item = Py_BuildValue("ION", one.sender, kept, PyBool_FromLong(is_late));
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

static PyObject *inventory(PyObject *module, PyObject *args) {
    PyObject *all_tasks;
    double now;
    if (!PyArg_ParseTuple(args, "O!d", &PyList_Type, &all_tasks, &now)) return NULL;
    BUFFER(frames); BUFFER(rows); BUFFER(blobs);
    OWNED bulky = PyList_New(0);
    if (!bulky) return NULL;
    uint64_t now_ms = now * 1000;
    for (Py_ssize_t number = 0; number < PyList_GET_SIZE(all_tasks); number++) {
        PyObject *tasks = tasks_of(all_tasks, number), *entry;
        if (!tasks) return NULL;
        for (Py_ssize_t place = 0; PyDict_Next(tasks, &place, NULL, &entry);) {
            REQUIRE(PyBytes_Check(entry) && (size_t)PyBytes_GET_SIZE(entry) >= sizeof(Row));
            Sent one = {*(Row *)PyBytes_AS_STRING(entry), number};
            size_t blob_bytes = PyBytes_GET_SIZE(entry) - sizeof(Row);
            if (one.row.kind == KIND_HELD) one.row.word = one.row.word > now_ms ? one.row.word - now_ms : 0;
            if (blob_bytes > BULKY_BYTES) {
                OWNED item = Py_BuildValue("IOO", one.sender, entry, Py_False);
                if (!item || PyList_Append(bulky, item)) return NULL;
                one.row.kind = KIND_HELD, one.row.word = BULKY_WAIT_MS, blob_bytes = 0;
            }
            add_row(&frames, &rows, &blobs, one, PyBytes_AS_STRING(entry) + sizeof(Row), blob_bytes);
        }
    }
    end_rows(&frames, &rows, &blobs);
    return Py_BuildValue("y#O", BYTES(frames), bulky);
}

static PyObject *take_rows(PyObject *module, PyObject *args) {
    BORROWED(sent); BORROWED(workers);
    PyObject *all_blobs, *all_tasks;
    double now;
    if (!PyArg_ParseTuple(args, "y*O!w*O!d", &sent, &PyList_Type, &all_blobs, &workers, &PyList_Type, &all_tasks, &now))
        return NULL;
    BUFFER(frames); BUFFER(rows); BUFFER(blobs);
    OWNED bulky = PyList_New(0);
    if (!bulky) return NULL;
    for (size_t at = 0; at < COUNT(sent, Sent); at++) {
        Sent one = AT(sent, Sent, at);
        REQUIRE(one.sender < COUNT(workers, Worker));
        Worker *worker = &AT(workers, Worker, one.sender);
        PyObject *tasks = tasks_of(all_tasks, one.sender);
        if (!tasks) return NULL;
        char *blob = NULL;
        Py_ssize_t blob_bytes = 0;
        if (has_blob(one.row.kind)) {
            PyObject *item = PyList_GetItem(all_blobs, one.row.word);
            if (!item || PyBytes_AsStringAndSize(item, &blob, &blob_bytes)) return NULL;
            one.row.word = blob_bytes;
        }
        if (one.row.kind == KIND_RETRYING) { /* only a hint, so it is not kept for the next link */
            one.row.word = Py_MIN(blob_bytes, RETRYING_BYTES);
            if (worker->welcomed) add_row(&frames, &rows, &blobs, one, blob + blob_bytes - one.row.word, one.row.word);
            continue;
        }
        if (blob_bytes > BULKY_BYTES && worker->welcomed) {
            if (set_aside(bulky, tasks, worker, one, blob, now * 1000)) return NULL;
            continue;
        }
        Row kept = one.row;
        if (kept.kind == KIND_HELD) kept.word = Py_MIN(kept.word, LONGEST_MS) + (uint64_t)(now * 1000);
        if (kept.kind == KIND_RELEASED ? forget(tasks, worker, &kept, 1) : keep(tasks, worker, kept, blob, blob_bytes))
            return NULL;
        if (worker->welcomed) add_row(&frames, &rows, &blobs, one, blob, blob_bytes);
    }
    end_rows(&frames, &rows, &blobs);
    return Py_BuildValue("y#O", BYTES(frames), bulky);
}

static PyObject *take_answers(PyObject *module, PyObject *args) {
    BORROWED(answers); BORROWED(workers); BORROWED(boxes);
    PyObject *all_tasks;
    if (!PyArg_ParseTuple(args, "y*w*O!w*", &answers, &workers, &PyList_Type, &all_tasks, &boxes)) return NULL;
    REQUIRE(COUNT(boxes, Box) == COUNT(workers, Worker) && answers.len % sizeof(Answer) == 0);
    BUFFER(table); BUFFER(data);
    for (size_t at = 0; at < COUNT(answers, Answer); at++) {
        Answer answer = AT(answers, Answer, at);
        REQUIRE(answer.number < COUNT(workers, Worker));
        Worker *worker = &AT(workers, Worker, answer.number);
        if (!worker->welcomed) continue;
        PyObject *tasks = tasks_of(all_tasks, answer.number);
        if (!tasks || forget(tasks, worker, &answer.outcome, answer.outcome.outcome == CANCELLED)) return NULL;
        put_in_box(&table, &data, answer.number, &AT(boxes, Box, answer.number), &worker->filled, answer.outcome);
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyObject *take_offers(PyObject *module, PyObject *args) {
    BORROWED(payload); BORROWED(workers); BORROWED(boxes);
    PyObject *all_tasks;
    Py_ssize_t offer_count;
    double now;
    if (!PyArg_ParseTuple(args, "y*nw*O!w*d", &payload, &offer_count, &workers, &PyList_Type, &all_tasks, &boxes, &now))
        return NULL;
    REQUIRE(COUNT(boxes, Box) == COUNT(workers, Worker) && offer_count <= LINK_OFFERS);
    BUFFER(table); BUFFER(data);
    Encoded offers[LINK_OFFERS];
    uint64_t deadlines_ms[LINK_OFFERS];
    const char *next = payload.buf, *end = next + payload.len;
    for (Py_ssize_t at = 0; at < offer_count; at++) {
        REQUIRE((size_t)(end - next) >= sizeof(OfferHead));
        OfferHead head = *(OfferHead *)next;
        next += sizeof head;
        REQUIRE(end - next >= head.size);
        offers[at] = (Encoded){next, head.size};
        deadlines_ms[at] = (uint64_t)(now * 1000) + head.due_ms;
        share_offer(&data, &offers[at]);
        next += head.size;
    }
    REQUIRE((end - next) % sizeof(LinkTask) == 0);
    for (const LinkTask *task = (LinkTask *)next; task < (LinkTask *)end;) { /* each pass makes one frame */
        size_t number = task->number, count = 0;
        REQUIRE(number < COUNT(workers, Worker));
        Worker *worker = &AT(workers, Worker, number);
        if (!worker->welcomed) {
            task++;
            continue;
        }
        PyObject *tasks = tasks_of(all_tasks, number);
        if (!tasks) return NULL;
        Ticket tickets[MOST_OFFERS];
        const Encoded *chosen[MOST_OFFERS];
        for (; task < (LinkTask *)end && task->number == number && count < MOST_OFFERS; task++, count++) {
            REQUIRE(task->offer < offer_count);
            tickets[count] = task->ticket;
            chosen[count] = &offers[task->offer];
            if (keep(tasks, worker, (Row){task->ticket, KIND_HELD, deadlines_ms[task->offer]}, NULL, 0)) return NULL;
        }
        worker->given += count;
        worker->written = now;
        add_tasks(&table, &data, number, &AT(boxes, Box, number), &worker->filled, tickets, chosen, count);
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyObject *collect(PyObject *module, PyObject *args) {
    BORROWED(workers); BORROWED(boxes); BORROWED(done); BORROWED(draining);
    Py_ssize_t top;
    int prompt;
    double due_before, now;
    if (!PyArg_ParseTuple(args, "nw*w*y*y*pdd", &top, &workers, &boxes, &done, &draining, &prompt, &due_before, &now))
        return NULL;
    size_t most = COUNT(workers, Worker);
    REQUIRE((size_t)top <= most && COUNT(boxes, Box) == most);
    REQUIRE(COUNT(done, uint16_t) == most && (size_t)draining.len == most);
    BUFFER(table); BUFFER(data);
    for (Py_ssize_t number = 0; number < top; number++) {
        Worker *worker = &AT(workers, Worker, number);
        int waits = prompt || worker->given == AT(done, uint16_t, number) || AT(draining, uint8_t, number);
        if (!worker->greeted || !(worker->written < due_before || (worker->filled && waits))) continue;
        size_t start = data.size;
        if (!worker->filled) add_header(&data, 0, BEAT, 0);
        empty_box(&data, &AT(boxes, Box, number), &worker->filled);
        add_span(&table, number, start, data.size);
        worker->written = now;
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyObject *describe(PyObject *module, PyObject *args) {
    BORROWED(workers); BORROWED(done); BORROWED(received); BORROWED(draining); BORROWED(ready); BORROWED(live);
    BORROWED(heard); BORROWED(states);
    Py_ssize_t top;
    double now;
    if (!PyArg_ParseTuple(args, "ny*y*y*y*y*y*y*w*d", &top, &workers, &done, &received, &draining, &ready, &live, &heard,
                          &states, &now))
        return NULL;
    size_t most = COUNT(workers, Worker);
    REQUIRE((size_t)top <= most && COUNT(done, uint16_t) == most && COUNT(heard, double) == most);
    REQUIRE((size_t)draining.len == most && ready.len == draining.len && live.len == draining.len);
    REQUIRE(COUNT(states, WorkerState) == most && received.len == done.len);
    int changed = 0;
    long long kept_bytes = 0;
    for (Py_ssize_t number = 0; number < top; number++) {
        Worker *worker = &AT(workers, Worker, number);
        WorkerState state = {0}, *last = &AT(states, WorkerState, number);
        if (worker->welcomed) {
            double silence = (now - AT(heard, double, number)) * SILENCE_UNITS_PER_S;
            state.done = AT(done, uint16_t, number) - worker->done_at_join;
            state.received = AT(received, uint16_t, number) - worker->done_at_join;
            state.silence = silence > 0 ? Py_MIN(silence, UINT8_MAX) : 0;
            state.flags = WELCOMED | (AT(ready, uint8_t, number) ? READY : 0) | (AT(live, uint8_t, number) ? LIVE : 0) |
                          (AT(draining, uint8_t, number) ? DRAINING : 0);
        }
        changed |= state.done != last->done || state.flags != last->flags;
        kept_bytes += worker->kept_bytes;
        *last = state;
    }
    return Py_BuildValue("NL", PyBool_FromLong(changed), kept_bytes);
}

static PyMethodDef functions[] = {
    {"inventory", inventory, METH_VARARGS, NULL},
    {"take_rows", take_rows, METH_VARARGS, NULL},
    {"take_answers", take_answers, METH_VARARGS, NULL},
    {"take_offers", take_offers, METH_VARARGS, NULL},
    {"collect", collect, METH_VARARGS, NULL},
    {"describe", describe, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__tasks(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tasks", NULL, -1, functions};
    OWNED module = PyModule_Create(&definition);
    return module && !PyModule_AddIntConstant(module, "BOX_BYTES", sizeof(Box)) ? Py_NewRef(module) : NULL;
}
