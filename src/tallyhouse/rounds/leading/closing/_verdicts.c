/* Decides each result's outcome, an origin round at a time. It changes no round.
 *
 * verdict_rules.py is the definition of all that this does, and has a function of the same name for each rule. */

#include "../../replicated/runs.h"
#include <math.h>

#define ERRORS_LOOKED_AT 8 /* for samples, of one round in one entry */
#define GOOD_BLOBS 8
#define GOOD_BLOB_BYTES 1024 /* a larger one goes to the judge each time, who finds room for it */
#define FILTER_BITS 13
#define FILTERED_SEATS 128 /* a narrower round's seats are soon searched */

typedef struct {
    const char *data; /* NULL if there is none */
    uint32_t size;
} Blob;

/* Blobs that one origin's judge has passed. Votes repeat a few, which then need no object each. */
typedef struct {
    Blob blobs[GOOD_BLOBS];
    size_t count;
} Good;

typedef struct {
    const Result *result;
    Blob blob;
    uint32_t *outcome; /* in the reply to its gateway */
    bool is_new;       /* not decided by an earlier entry, and ours to decide */
    uint16_t counted;  /* of its worker's first item, in `check_places`: that worker's receipts, */
    uint32_t seen;     /* and its items so far */
} Item;

typedef struct {
    PyObject *sheets, *sealing, *known, *route, *judge, *errors;
    double clock;
    char *end;        /* of the runs written so far */
    uint64_t target;  /* the round that took the last receipt, */
    Load fresh, late; /* and what it would hold after this entry */
} Batch;

static PyTypeObject *sheet_type;

static uint32_t as_outcome(PyObject *answer) {
    uint32_t outcome = answer ? PyLong_AsUnsignedLongMask(answer) : MALFORMED;
    Py_XDECREF(answer);
    return outcome;
}

static size_t blob_bytes(const Item *item) {
    return item->result->kind == KIND_BLOB ? item->blob.size : 0;
}

static uint32_t judge(const Batch *batch, const RoundResults *sheet, const Item *item, Good *good) {
    Blob blob = item->blob;
    for (const Blob *known = good->blobs; known < good->blobs + good->count; known++)
        if (known->size == blob.size && !memcmp(known->data, blob.data, blob.size))
            return 0;
    OWNED value = PyBytes_FromStringAndSize(blob.data, blob.size);
    if (!value)
        return MALFORMED;
    bool passed = PySet_GET_SIZE(sheet->passed) && PySet_Contains(sheet->passed, value);
    unsigned long long origin = item->result->origin;
    uint32_t fault = passed ? 0 : as_outcome(PyObject_CallFunction(batch->judge, "KO", origin, value));
    if (!fault && good->count < GOOD_BLOBS && blob.size <= GOOD_BLOB_BYTES)
        good->blobs[good->count++] = blob;
    return fault;
}

static const char *const OVERSIZE_TEXTS[] = { /* as in wire/worker.py */
    "TooLarge: the result is ",
    "TypeError: cannot encode a value that is circular or nested ",
    "TypeError: cannot encode an integer of ",
    "the handler's process failed: it wrote a line over the limit of ",
};

/* A result that its worker could not send for its size is refused as if it had come. */
static uint32_t fault_of_error(Blob text) {
    for (size_t at = 0; at < sizeof OVERSIZE_TEXTS / sizeof *OVERSIZE_TEXTS; at++) {
        size_t size = strlen(OVERSIZE_TEXTS[at]);
        if (text.size >= size && !memcmp(text.data, OVERSIZE_TEXTS[at], size))
            return TOO_LARGE;
    }
    return HANDLER_ERROR;
}

/* Why the value fails its seat, or 0. */
static uint32_t fault_of(const Batch *batch, const RoundResults *sheet, const Item *item, Good *good) {
    const Result *result = item->result;
    if (result->kind == KIND_FLOAT || result->kind == KIND_INT) {
        union { uint64_t bits; int64_t whole; double real; } word = {result->word};
        double number = result->kind == KIND_INT ? (double)word.whole : word.real;
        if ((number >= sheet->low && number <= sheet->high) || sheet->high == INFINITY)
            return 0;
        for (size_t at = 0; at < Py_ARRAY_LENGTH(sheet->rounded); at++)
            if (number == sheet->rounded[at])
                return 0;
        return isnan(sheet->low) ? WRONG_TYPE : isfinite(number) ? OUT_OF_RANGE : NOT_FINITE;
    }
    if (!item->blob.data)
        return MALFORMED;
    if (result->kind != KIND_BLOB)
        return result->kind == KIND_ERROR ? fault_of_error(item->blob) : ABSTAINED;
    return judge(batch, sheet, item, good);
}

/* What this worker was told about this seat before, or 0. */
static uint32_t told_before(const RoundResults *sheet, const Result *result) {
    const SeatOutcome *cell = cells_of(sheet) + result->seat;
    if (!cell->outcome || cell->worker == result->worker)
        return cell->outcome;
    PyObject *pair = Py_BuildValue("(IK)", result->seat, (unsigned long long)result->worker);
    PyObject *told = pair ? PyDict_GetItemWithError(sheet->others, pair) : NULL;
    Py_XDECREF(pair);
    return told ? as_outcome(Py_NewRef(told)) : 0;
}

/* A resend gets its first outcome, whatever it would get now. A seat counts once, and is logged once an entry. */
static void check_seats(Batch *batch, const RoundResults *sheet, uint32_t goes, Item *items, size_t count) {
    Good good = {0};
    uint8_t seen[MAX_SEATS / 8 + 1];
    memset(seen, 0, sheet->fanout / 8 + 1);
    for (Item *item = items; item < items + count; item++)
        fetch_ahead(sheet, item->result->seat, item->result->worker);
    for (Item *item = items; item < items + count && !PyErr_Occurred(); item++) {
        uint32_t seat = item->result->seat, outcome, told;
        if (seat >= sheet->fanout) {
            outcome = NOT_OFFERED;
        } else if ((told = told_before(sheet, item->result))) {
            outcome = told;
        } else if (goes == AGAIN || seen[seat / 8] >> seat % 8 & 1) {
            outcome = AGAIN;
        } else {
            seen[seat / 8] |= 1 << seat % 8;
            item->is_new = true;
            if (!(outcome = fault_of(batch, sheet, item, &good)))
                outcome = goes;
            if ((is_receipt(outcome) || outcome == WAIT) && is_receipt(cells_of(sheet)[seat].outcome))
                outcome = SEAT_TAKEN;
        }
        *item->outcome = outcome;
    }
}

static bool would_count(const Item *item) { return item->is_new && is_receipt(*item->outcome); }

static uint64_t hash_of(uint64_t worker, int bits) { return worker * 0x9E3779B97F4A7C15u >> (64 - bits); }

/* A worker's place in an open-addressed table of items. */
static Item **place_of(Item **table, int bits, uint64_t worker) {
    size_t at = hash_of(worker, bits);
    while (table[at] && table[at]->result->worker != worker)
        at = (at + 1) & (((size_t)1 << bits) - 1);
    return table + at;
}

/* Nearly always none of these workers has a receipt already, and the sheet's filter shows that. */
static bool may_have_counted(RoundResults *sheet, const Item *items, size_t count) {
    if (!sheet->counted) {
        if (sheet->fanout < FILTERED_SEATS || !(sheet->counted = PyMem_Calloc(filter_words(sheet), sizeof(uint64_t))))
            return true;
        for (const SeatOutcome *cell = cells_of(sheet); cell < cells_of(sheet) + sheet->fanout; cell++)
            if (is_receipt(cell->outcome))
                *filter_word(sheet, cell->worker) |= filter_bits(cell->worker);
    }
    for (const Item *item = items; item < items + count; item++)
        if (would_count(item) && !(filter_bits(item->result->worker) & ~*filter_word(sheet, item->result->worker)))
            return true;
    return false;
}

/* The rest of `check_workers`, where a worker may count several times. `table` is empty. */
static void check_places(const RoundResults *sheet, Item **table, int bits, Item *items, size_t count) {
    for (Item *item = items + count; item-- > items;)
        if (would_count(item))
            *place_of(table, bits, item->result->worker) = item;
    for (const SeatOutcome *cell = cells_of(sheet); cell < cells_of(sheet) + sheet->fanout; cell++) {
        Item *first = is_receipt(cell->outcome) ? *place_of(table, bits, cell->worker) : NULL;
        if (first)
            first->counted++;
    }
    for (Item *item = items; item < items + count; item++) {
        if (!would_count(item))
            continue;
        Item *first = *place_of(table, bits, item->result->worker);
        if (first->counted + first->seen >= sheet->seats_each)
            *item->outcome = first->seen ? AGAIN : SECOND_SEAT;
        first->seen++;
    }
}

/* A worker counts once for an origin, however many of its seats it was offered. If every seat must be looked at,
 * `may_be_here` lets nearly all be passed over by a branch that the processor predicts. */
static void check_workers(RoundResults *sheet, Item *items, size_t count) {
    int bits = 3;
    while ((size_t)1 << bits < 8 * count)
        bits++;
    Item **table = PyMem_Calloc((size_t)1 << bits, sizeof(Item *));
    if (!table) {
        PyErr_NoMemory();
        return;
    }
    if (sheet->seats_each > 1) {
        check_places(sheet, table, bits, items, count);
        PyMem_Free(table);
        return;
    }
    bool any = false;
    for (Item *item = items; item < items + count; item++) {
        if (!would_count(item))
            continue;
        Item **place = place_of(table, bits, item->result->worker);
        if (*place)
            *item->outcome = AGAIN;
        else
            *place = item, any = true;
    }
    if (any && may_have_counted(sheet, items, count)) {
        bool may_be_here[1 << FILTER_BITS] = {0};
        for (Item *item = items; item < items + count; item++)
            may_be_here[hash_of(item->result->worker, FILTER_BITS)] = true;
        for (const SeatOutcome *cell = cells_of(sheet); cell < cells_of(sheet) + sheet->fanout; cell++) {
            if (!may_be_here[hash_of(cell->worker, FILTER_BITS)])
                continue;
            Item *item = *place_of(table, bits, cell->worker);
            if (item && is_receipt(cell->outcome))
                *item->outcome = SECOND_SEAT;
        }
    }
    PyMem_Free(table);
}

/* Late work has room of its own, half as large, so that it takes none from fresh work. */
static bool has_room(const RoundResults *target, Load load, size_t more_bytes, bool late) {
    if (late && load.count >= target->late_room)
        return false;
    Py_ssize_t share = late ? 2 : 1, size = load.blob_bytes + more_bytes;
    if (size * share > target->blob_room)
        return false;
    return !target->growth || (size + (load.count + 1) * target->growth) * share <= target->result_room;
}

static void check_room(Batch *batch, uint64_t origin, uint32_t receipt, Item *items, size_t count) {
    uint64_t key = target_of(origin, receipt);
    const RoundResults *target = (RoundResults *)lookup(batch->sheets, key, sheet_type);
    if (!target || target->sealed) {
        PyErr_SetString(PyExc_ValueError, "results were routed to a round that is not open");
        return;
    }
    if (batch->target != key)
        batch->target = key, batch->fresh = target->fresh, batch->late = target->late;
    bool late = key != origin;
    Load *load = late ? &batch->late : &batch->fresh;
    for (Item *item = items; item < items + count; item++) {
        if (!would_count(item))
            continue;
        if (has_room(target, *load, blob_bytes(item), late)) {
            load->count++;
            load->blob_bytes += blob_bytes(item);
        } else {
            *item->outcome = late ? LATE_SHARE : ROUND_FULL;
        }
    }
}

static bool is_logged(const Item *item) { return item->is_new && *item->outcome < UNKNOWN; }

/* Writes one run of all the items that share the first one's outcome, and marks them as done. */
static void write_run(Batch *batch, Item *items, size_t count, uint8_t arrival_bin) {
    Run *run = (Run *)batch->end;
    *run = (Run){items->result->origin, *items->outcome, .arrival_bin = arrival_bin};
    bool kept = is_receipt(run->outcome);
    Row *rows = (Row *)(run + 1);
    for (Item *item = items; item < items + count; item++) {
        const Result *result = item->result;
        uint64_t word = item->blob.data ? blob_bytes(item) : result->word;
        if (item->is_new && *item->outcome == run->outcome)
            rows[run->count++] = (Row){result->worker, kept ? word : 0, result->seat, kept ? result->kind : 0};
    }
    char *blobs = (char *)(rows + run->count);
    for (Item *item = items; item < items + count; item++) {
        if (!item->is_new || *item->outcome != run->outcome)
            continue;
        item->is_new = false;
        if (kept && item->blob.data) {
            memcpy(blobs + run->blob_bytes, item->blob.data, blob_bytes(item));
            run->blob_bytes += blob_bytes(item);
        }
    }
    batch->end += run_bytes(run);
}

/* An error's text, or an invalid value. A number is given as MessagePack, like any other value. */
static Blob sample_of(const Item *item, char number[9]) {
    uint16_t kind = item->result->kind;
    bool is_invalid = *item->outcome >= WRONG_TYPE && *item->outcome <= NOT_A_CHOICE;
    if (!is_logged(item) || !(is_invalid || kind > KIND_BLOB))
        return (Blob){0};
    if (kind >= KIND_BLOB)
        return item->blob;
    uint64_t big_endian = __builtin_bswap64(item->result->word);
    number[0] = kind == KIND_FLOAT ? 0xCB : 0xD3;
    memcpy(number + 1, &big_endian, sizeof big_endian);
    return (Blob){number, 9};
}

static void error_samples(Batch *batch, const Item *items, size_t count) {
    int left = ERRORS_LOOKED_AT;
    for (const Item *item = items; item < items + count && left && !PyErr_Occurred(); item++) {
        char number[9];
        Blob sample = sample_of(item, number);
        if (!sample.size)
            continue;
        unsigned long long key = item->result->origin;
        append_new(batch->errors, Py_BuildValue("(KIy#)", key, *item->outcome, sample.data, (Py_ssize_t)sample.size));
        left--;
    }
}

/* Where a good result goes whose origin is not open. */
static uint32_t route(const Batch *batch, const RoundResults *sheet, uint64_t origin) {
    if (sheet && batch->clock > sheet->expires)
        return TOO_OLD;
    PyObject *of_job = sheet ? lookup(batch->known, origin >> 32, &PyDict_Type) : NULL;
    PyObject *known = of_job ? lookup(of_job, origin, &PyLong_Type) : NULL;
    if (known || PyErr_Occurred())
        return as_outcome(Py_XNewRef(known));
    return as_outcome(PyObject_CallFunction(batch->route, "K", (unsigned long long)origin));
}

/* A round that is being sealed holds all that it ever will. */
static bool is_being_sealed(const Batch *batch, uint64_t key) {
    OWNED boxed = PySet_GET_SIZE(batch->sealing) ? PyLong_FromUnsignedLongLong(key) : NULL;
    return boxed && PySet_Contains(batch->sealing, boxed) > 0;
}

/* Starts from where the origin's results would go, and takes away what may not go there. */
static void decide_origin(Batch *batch, uint64_t origin, Item *items, size_t count) {
    RoundResults *sheet = (RoundResults *)Py_XNewRef(lookup(batch->sheets, origin, sheet_type));
    uint32_t goes = sheet && !sheet->sealed ? origin : route(batch, sheet, origin);
    if (is_receipt(goes) && is_being_sealed(batch, target_of(origin, goes)))
        goes = AGAIN;
    for (size_t i = 0; i < count; i++)
        *items[i].outcome = goes;
    if (!sheet)
        return;
    check_seats(batch, sheet, goes, items, count);
    if (is_receipt(goes) && !PyErr_Occurred())
        check_workers(sheet, items, count);
    if (is_receipt(goes) && !PyErr_Occurred())
        check_room(batch, origin, goes, items, count);
    if (!sheet->sealed)
        error_samples(batch, items, count);
    double bin = (batch->clock - sheet->started) / sheet->deadline * ARRIVAL_BINS;
    for (size_t i = 0; i < count; i++)
        if (is_logged(items + i))
            write_run(batch, items + i, count - i, bin > 0 ? fmin(bin, ARRIVAL_BINS - 1) : 0);
    Py_DECREF(sheet);
}

/* The items of a MessagePack array of binaries, as far as it is well formed. */
static void list_blobs(const uint8_t *at, const uint8_t *end, Buffer *blobs) {
    blobs->size = 0;
    if (at == end)
        return;
    Py_ssize_t head = *at == 0xDC ? 3 : *at == 0xDD ? 5 : 1;
    for (at += Py_MIN(head, end - at); at < end && *at >= 0xC4 && *at <= 0xC6;) {
        Py_ssize_t width = 1 << (*at++ - 0xC4), size = 0;
        if (end - at < width)
            return;
        while (width--)
            size = size << 8 | *at++;
        if (end - at < size)
            return;
        append(blobs, &(Blob){(const char *)at, size}, sizeof(Blob));
        at += size;
    }
}

/* Numbers the origins as they first appear. `origins` gets each one's key and count, and `numbers` each result's. */
static int number_origins(PyObject *reports, Buffer *origins, Buffer *numbers) {
    size_t count = 0;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(reports); i++) {
        PyObject *results, *array;
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(reports, i), "SS", &results, &array))
            return -1;
        count += PyBytes_GET_SIZE(results) / sizeof(Result);
    }
    int bits = 65 - __builtin_clzll(count | 1);
    BUFFER(room);
    uint32_t *table = memset(reserve(&room, sizeof(uint32_t) << bits), 0, sizeof(uint32_t) << bits);
    uint32_t *number = (uint32_t *)reserve(numbers, count * sizeof(uint32_t));
    numbers->size = count * sizeof(uint32_t);
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(reports); i++) {
        PyObject *results = PyTuple_GET_ITEM(PyTuple_GET_ITEM(reports, i), 0);
        for (size_t k = 0; k < PyBytes_GET_SIZE(results) / sizeof(Result); k++) {
            uint64_t key = ~((Result *)PyBytes_AS_STRING(results))[k].origin;
            size_t at = scrambled(key) >> (64 - bits);
            while (table[at] && ((Sorted *)origins->data)[table[at] - 1].key != key)
                at = (at + 1) & (((size_t)1 << bits) - 1);
            if (!table[at]) {
                append(origins, &(Sorted){key}, sizeof(Sorted));
                table[at] = origins->size / sizeof(Sorted);
            }
            ((Sorted *)origins->data)[*number++ = table[at] - 1].index++;
        }
    }
    return 0;
}

/* Turns each origin's count into the place of its first item. Origins go from the newest down, so a round takes
 * its fresh results first, and then all its late ones. */
static void place_origins(Sorted *origins, size_t count) {
    BUFFER(room);
    Sorted *order = (Sorted *)reserve(&room, 2 * count * sizeof(Sorted));
    for (size_t i = 0; i < count; i++)
        order[i] = (Sorted){origins[i].key, i};
    order = sort(order, count);
    for (size_t i = 0, place = 0; i < count; i++) {
        size_t theirs = origins[order[i].index].index;
        origins[order[i].index].index = place;
        place += theirs;
    }
}

/* Lists the reports' results by origin, and makes room for their outcomes. */
static int list_items(PyObject *reports, Buffer *items, PyObject *replies) {
    BUFFER(blobs); BUFFER(origins); BUFFER(numbers);
    if (number_origins(reports, &origins, &numbers) < 0)
        return -1;
    place_origins((Sorted *)origins.data, origins.size / sizeof(Sorted));
    const uint32_t *number = (uint32_t *)numbers.data;
    size_t size = numbers.size / sizeof(uint32_t) * sizeof(Item);
    Item *listed = (Item *)reserve(items, size);
    items->size = size;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(reports); i++) {
        PyObject *report = PyTuple_GET_ITEM(reports, i), *reply;
        PyObject *results = PyTuple_GET_ITEM(report, 0), *array = PyTuple_GET_ITEM(report, 1);
        size_t rows = PyBytes_GET_SIZE(results) / sizeof(Result);
        if (append_new(replies, reply = PyBytes_FromStringAndSize(NULL, rows * sizeof(uint32_t))) < 0)
            return -1;
        const uint8_t *start = (uint8_t *)PyBytes_AS_STRING(array);
        list_blobs(start, start + PyBytes_GET_SIZE(array), &blobs);
        for (size_t k = 0; k < rows; k++) {
            const Result *result = (Result *)PyBytes_AS_STRING(results) + k;
            bool has_blob = result->kind >= KIND_BLOB && result->word < blobs.size / sizeof(Blob);
            Blob blob = has_blob ? ((Blob *)blobs.data)[result->word] : (Blob){0};
            size_t place = ((Sorted *)origins.data)[*number++].index++;
            listed[place] = (Item){result, blob, (uint32_t *)PyBytes_AS_STRING(reply) + k};
        }
    }
    return 0;
}

static PyObject *decide_all(Batch *batch, Item *items, size_t count) {
    size_t most_bytes = count * (sizeof(Run) + sizeof(Row));
    for (size_t i = 0; i < count; i++)
        most_bytes += items[i].blob.size;
    PyObject *runs = PyBytes_FromStringAndSize(NULL, most_bytes);
    if (!runs)
        return NULL;
    batch->end = PyBytes_AS_STRING(runs);
    for (size_t start = 0, stop = 0; start < count && !PyErr_Occurred(); start = stop) {
        uint64_t origin = items[start].result->origin;
        while (stop < count && items[stop].result->origin == origin)
            stop++;
        decide_origin(batch, origin, items + start, stop - start);
    }
    if (PyErr_Occurred())
        Py_CLEAR(runs);
    else
        _PyBytes_Resize(&runs, batch->end - PyBytes_AS_STRING(runs));
    return runs;
}

static PyObject *decide(PyObject *module, PyObject *args) {
    Batch batch = {0};
    PyObject *reports, *runs = NULL;
    if (!PyArg_ParseTuple(args, "O!O!O!O!OOd", &PyDict_Type, &batch.sheets, &PySet_Type, &batch.sealing, &PyTuple_Type,
                          &reports, &PyDict_Type, &batch.known, &batch.route, &batch.judge, &batch.clock))
        return NULL;
    BUFFER(items);
    PyObject *replies = PyList_New(0);
    batch.errors = PyList_New(0);
    if (replies && batch.errors && list_items(reports, &items, replies) == 0)
        runs = decide_all(&batch, (Item *)items.data, items.size / sizeof(Item));
    return Py_BuildValue("(NNN)", replies, runs, batch.errors);
}

static PyMethodDef functions[] = {
    {"decide", decide, METH_VARARGS},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_verdicts", .m_methods = functions};

PyMODINIT_FUNC PyInit__verdicts(void) {
    OWNED sheets = PyImport_ImportModule("tallyhouse.rounds.replicated._sheet");
    sheet_type = sheets ? (PyTypeObject *)PyObject_GetAttrString(sheets, "RoundResults") : NULL;
    return sheet_type ? PyModule_Create(&definition) : NULL;
}
