/* Turns workers' frames into rows for shards. _intake.pyi describes the functions. */

#include "../wire/mesh.h"
#include "../wire/spans.h"
#include "tickets.h"

/* These return what is wrong with a frame, and add nothing of such a frame. A blob row's word becomes its index. */
static const char *take_rows(Buffer *sent, uint32_t connection, const char *data, size_t size, Py_ssize_t first_blob) {
    const Row *rows = (const Row *)data;
    size_t count = size / sizeof(Row);
    if (size % sizeof(Row) || count > FRAME_ROWS) return "a frame must hold whole rows, and at most 4,096";
    for (size_t at = 0; at < count; at++)
        if (rows[at].kind < KIND_FLOAT || rows[at].kind > KIND_NOTE || has_blob(rows[at].kind) != (first_blob >= 0))
            return "a row's kind does not belong in its frame";
    for (size_t at = 0; at < count; at++) {
        Sent one = {rows[at], connection};
        if (first_blob >= 0) one.row.word = first_blob + at;
        append(sent, &one, sizeof one);
    }
    return NULL;
}

static const char *take_values(Buffer *sent, uint32_t connection, char *data, size_t size, PyObject *decode,
                               PyObject *all) {
    OWNED view = PyMemoryView_FromMemory(data, size, PyBUF_READ);
    OWNED pair = view ? PyObject_CallOneArg(decode, view) : NULL;
    PyObject *rows, *blobs;
    if (!pair || !PyArg_ParseTuple(pair, "SO!", &rows, &PyList_Type, &blobs)) {
        PyErr_Clear();
        return "a VALUES frame must be the msgpack of [rows, [blob, ...]]";
    }
    if ((size_t)PyBytes_GET_SIZE(rows) != PyList_GET_SIZE(blobs) * sizeof(Row))
        return "a VALUES frame needs one blob for each row";
    Py_ssize_t first = PyList_GET_SIZE(all);
    if (PyList_SetSlice(all, first, first, blobs)) Py_FatalError("out of memory");
    return take_rows(sent, connection, PyBytes_AS_STRING(rows), PyBytes_GET_SIZE(rows), first);
}

static PyObject *parse(PyObject *module, PyObject *args) {
    BORROWED(table); BORROWED(data); BORROWED(between_frames); BORROWED(done); BORROWED(received);
    BORROWED(leaving); BORROWED(moving);
    Py_ssize_t most_bytes;
    PyObject *decode;
    if (!PyArg_ParseTuple(args, "y*y*y*nOw*w*w*w*", &table, &data, &between_frames, &most_bytes, &decode, &done,
                          &received, &leaving, &moving))
        return NULL;
    size_t connections = between_frames.len;
    REQUIRE(COUNT(done, uint16_t) == connections && COUNT(leaving, uint8_t) == connections && moving.len == leaving.len);
    REQUIRE(received.len == done.len);
    BUFFER(heard); BUFFER(sent); BUFFER(rests);
    OWNED blobs = PyList_New(0);
    OWNED faults = PyDict_New();
    if (!blobs || !faults) return NULL;
    for (size_t index = 0; index < COUNT(table, Span); index++) {
        Span span = AT(table, Span, index);
        REQUIRE(is_within(span, connections, data.len));
        size_t at = span.start;
        const char *fault = NULL;
        Header header;
        char *payload;
        while (AT(between_frames, uint8_t, span.connection) && !fault &&
               (payload = next_frame(data, &at, span.stop, most_bytes, &header))) {
            AT(done, uint16_t, span.connection) = header.count;
            if (header.kind == NUMBERS) fault = take_rows(&sent, span.connection, payload, header.size, -1);
            else if (header.kind == VALUES)
                fault = take_values(&sent, span.connection, payload, header.size, decode, blobs);
            else if (header.kind == DRAIN) {
                AT(leaving, uint8_t, span.connection) = 1;
                AT(moving, uint8_t, span.connection) |= header.size > 0;
            } else if (header.kind != BEAT) fault = "a frame's type is not one that a worker sends";
            else if (header.size == sizeof(uint16_t) || header.size == 2 * sizeof(uint16_t)) {
                uint16_t acknowledged;
                memcpy(&acknowledged, payload, sizeof acknowledged);
                AT(received, uint16_t, span.connection) = acknowledged;
            }
        }
        if (at > span.start) append(&heard, &(Py_ssize_t){span.connection}, sizeof(Py_ssize_t));
        if (!fault) add_span(&rests, span.connection, at, span.stop);
        else if (note_fault(faults, span.connection, fault)) return NULL;
    }
    return Py_BuildValue("y#y#Oy#O", BYTES(heard), BYTES(sent), blobs, BYTES(rests), faults);
}

/* Rows with the same tag, shard, attempt and note go together. */
static uint64_t group_of(const Row *row) {
    return row->ticket.mac >> TAG_SHIFT << 32 | (uint32_t)row->ticket.shard << 16 | (row->kind >= KIND_HELD ? row->kind : 0);
}

/* Leaves each ticket only its tag for a MAC, and a forged one neither tag nor shard. Returns -1 with an exception. */
static int check_tickets(Sent *sent, size_t count, PyObject *encrypt, const Block *seeds) {
    BUFFER(blocks); BUFFER(doubted);
    Block *untagged = (Block *)reserve(&blocks, count * sizeof(Block));
    blocks.size = count * sizeof(Block);
    for (size_t at = 0; at < count; at++) {
        untagged[at] = block_of(sent[at].row.ticket, seeds[sent[at].sender]);
        untagged[at].high ^= sent[at].row.ticket.mac & TAG_BITS;
    }
    OWNED sealed = encrypted(encrypt, &blocks);
    if (!sealed) return -1;
    blocks.size = 0;
    for (size_t at = 0; at < count; at++) {
        if (sent[at].row.ticket.mac == mac_at(sealed, at, (Ticket){0})) {
            sent[at].row.ticket.mac = 0;
        } else {
            add_block(&blocks, sent[at].row.ticket, seeds[sent[at].sender]);
            append(&doubted, &at, sizeof at);
        }
    }
    if (!doubted.size) return 0;
    OWNED tagged = encrypted(encrypt, &blocks);
    if (!tagged) return -1;
    for (size_t at = 0; at < doubted.size / sizeof at; at++) {
        Sent *row = &sent[((size_t *)doubted.data)[at]];
        int is_good = row->row.ticket.mac == mac_at(tagged, at, row->row.ticket);
        row->row.ticket.mac &= is_good ? TAG_BITS : 0;
        if (!is_good) row->row.ticket.shard = 0;
    }
    return 0;
}

static PyObject *route(PyObject *module, PyObject *args) {
    BORROWED(given); BORROWED(workers); BORROWED(seeds); BORROWED(unanswered);
    PyObject *all_blobs, *encrypt;
    if (!PyArg_ParseTuple(args, "y*O!Oy*y*w*", &given, &PyList_Type, &all_blobs, &encrypt, &workers, &seeds, &unanswered))
        return NULL;
    size_t connections = COUNT(workers, uint64_t), count = COUNT(given, Sent);
    REQUIRE(COUNT(seeds, Block) == connections && COUNT(unanswered, int32_t) == connections);
    BUFFER(copy); BUFFER(results);
    const uint64_t *ids = workers.buf;
    append(&copy, given.buf, given.len);
    Sent *sent = (Sent *)copy.data;
    for (size_t at = 0; at < count; at++) REQUIRE(sent[at].sender < connections);
    OWNED groups = check_tickets(sent, count, encrypt, seeds.buf) ? NULL : PyList_New(0);
    if (!groups) return NULL;
    for (size_t left = count; (count = left);) { /* each pass takes the first row's group */
        uint64_t group = group_of(&sent[0].row);
        OWNED blobs = PyList_New(0);
        if (!blobs) return NULL;
        Result *first = (Result *)reserve(&results, count * sizeof(Result)), *to = first;
        left = 0;
        for (size_t at = 0; at < count; at++) {
            Row row = sent[at].row;
            uint32_t connection = sent[at].sender;
            if (!ids[connection]) continue;
            if (group_of(&row) != group) {
                sent[left++] = sent[at];
                continue;
            }
            if (has_blob(row.kind)) {
                PyObject *blob = PyList_GetItem(all_blobs, row.word);
                row.word = PyList_GET_SIZE(blobs);
                if (!blob || PyList_Append(blobs, blob)) return NULL;
            }
            AT(unanswered, int32_t, connection) += row.kind < KIND_HELD;
            Ticket ticket = row.ticket;
            uint64_t origin = (uint64_t)ticket.job << 32 | ticket.origin;
            *to++ = (Result){origin, ids[connection], row.word, ticket.seat, row.kind, connection};
        }
        if (to == first) continue;
        OWNED item = Py_BuildValue("IIy#O", (unsigned)(group >> 16), (unsigned)(group & 0xFFFF), first, (to - first) * sizeof *to, blobs);
        if (!item || PyList_Append(groups, item)) return NULL;
    }
    return Py_NewRef(groups);
}

static PyMethodDef functions[] = {
    {"parse", parse, METH_VARARGS, NULL},
    {"route", route, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__intake(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_intake", NULL, -1, functions};
    return PyModule_Create(&definition);
}
