/* Packs rows of two 32-bit numbers that mostly rise slowly and a worker's id, at about two bytes a row.
 *
 * Ids that differ only in their serial number form a group. The data is the counts of rows and groups, each
 * group's lowest id and width in bits, and then a stream of bits, lowest first. For each row it has:
 *   the first number's step, and the second's step less one, each as a zigzag in Elias gamma code;
 *   one bit that says whether the group changes, and if so the new group's index;
 *   the id less the group's lowest, in the group's width. */

#include "../native.h"

#define SERIAL_BITS 20 /* as in seal.py */
#define MOST_ROW_BYTES 24
#define LEAST_ROW_BITS 3

typedef struct PACKED {
    uint32_t first, second;
    uint64_t worker;
} Row;

typedef struct PACKED {
    uint32_t rows, groups;
} Head;

typedef struct PACKED {
    uint64_t lowest;
    uint8_t width;
} Group;

typedef struct {
    uint8_t *data;
    size_t size, at; /* in bytes, and in bits */
} Bits;

static int width_of(uint64_t number) { return number ? 64 - __builtin_clzll(number) : 0; }

typedef struct {
    uint8_t *at;
    uint64_t word; /* the bits of that byte so far, */
    unsigned used; /* and how many they are */
} Writer;

/* Writes eight bytes, so the buffer needs that much to spare. */
static inline void put(Writer *bits, uint64_t value, int width) {
    uint64_t word = bits->word | value << bits->used;
    unsigned used = bits->used + width;
    memcpy(bits->at, &word, 8);
    *bits = (Writer){bits->at + used / 8, word >> used / 8 * 8, used % 8};
}

static inline void put_step(Writer *bits, uint32_t step) {
    uint64_t code = (uint64_t)(step << 1 ^ -(step >> 31)) + 1;
    int width = width_of(code) - 1;
    put(bits, (uint64_t)1 << width, width + 1);
    put(bits, code ^ (uint64_t)1 << width, width);
}

/* Past the end there are only zeros. */
static uint64_t peek(const Bits *bits) {
    uint64_t word = 0;
    size_t at = bits->at / 8;
    if (at + 8 <= bits->size)
        memcpy(&word, bits->data + at, 8);
    else if (at < bits->size)
        memcpy(&word, bits->data + at, bits->size - at);
    return word >> bits->at % 8;
}

static uint64_t get(Bits *bits, int width) {
    uint64_t value = peek(bits) & (((uint64_t)1 << width) - 1);
    bits->at += width;
    return value;
}

static uint32_t get_step(Bits *bits) {
    int width = __builtin_ctzll(peek(bits) | (uint64_t)1 << 32);
    bits->at += width + 1;
    uint32_t zigzag = (get(bits, width) | (uint64_t)1 << width) - 1;
    return zigzag >> 1 ^ -(zigzag & 1);
}

/* Fills in each row's group, numbered as they first appear, and returns how many there are. */
static uint32_t find_groups(const Row *rows, size_t count, uint32_t *table, int bits, uint32_t *index, Group *groups) {
    uint32_t found = 0;
    for (size_t i = 0; i < count; i++) {
        uint64_t worker = rows[i].worker, prefix = worker >> SERIAL_BITS;
        size_t at = prefix * 0x9E3779B97F4A7C15u >> (64 - bits);
        while (table[at] && groups[table[at] - 1].lowest >> SERIAL_BITS != prefix)
            at = (at + 1) & (((size_t)1 << bits) - 1);
        if (!table[at])
            groups[found] = (Group){worker}, table[at] = ++found;
        index[i] = table[at] - 1;
        if (worker < groups[index[i]].lowest)
            groups[index[i]].lowest = worker;
    }
    for (size_t i = 0; i < count; i++) {
        Group *group = groups + index[i];
        if ((rows[i].worker - group->lowest) >> group->width)
            group->width = width_of(rows[i].worker - group->lowest);
    }
    return found;
}

static size_t write_rows(const Row *rows, size_t count, uint32_t *table, int table_bits, char *out) {
    uint32_t *index = table + ((size_t)1 << table_bits), group = 0;
    Head *head = (Head *)out;
    Group *groups = (Group *)(head + 1);
    *head = (Head){count, find_groups(rows, count, table, table_bits, index, groups)};
    Writer bits = {(uint8_t *)(groups + head->groups)};
    int group_width = width_of(head->groups - 1);
    Row last = {0};
    for (size_t i = 0; i < count; last = rows[i], group = index[i++]) {
        put_step(&bits, rows[i].first - last.first);
        put_step(&bits, rows[i].second - last.second - 1);
        uint64_t changes = index[i] != group;
        put(&bits, changes * (2 * (uint64_t)index[i] + 1), 1 + changes * group_width);
        put(&bits, rows[i].worker - groups[index[i]].lowest, groups[index[i]].width);
    }
    return (char *)bits.at - out + (bits.used != 0);
}

static PyObject *pack(PyObject *module, PyObject *args) {
    const Row *rows;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#", &rows, &size))
        return NULL;
    size_t count = size / sizeof(Row);
    if (size % sizeof(Row) || count > INT32_MAX)
        return PyErr_Format(PyExc_ValueError, "%zd bytes are not rows that can be packed", size);
    int table_bits = width_of(count) + 1;
    uint32_t *table = PyMem_Calloc(((size_t)1 << table_bits) + count, sizeof(uint32_t));
    char *out = PyMem_Malloc(sizeof(Head) + count * (sizeof(Group) + MOST_ROW_BYTES) + 8);
    PyObject *packed = table && out ? PyBytes_FromStringAndSize(out, write_rows(rows, count, table, table_bits, out))
                                    : PyErr_NoMemory();
    PyMem_Free(table), PyMem_Free(out);
    return packed;
}

static int read_rows(Head head, const Group *groups, Bits bits, Row *rows) {
    Row row = {0};
    uint64_t group = 0;
    for (size_t i = 0; i < head.rows; rows[i++] = row) {
        row.first += get_step(&bits);
        row.second += get_step(&bits) + 1;
        if (get(&bits, 1))
            group = get(&bits, width_of(head.groups - 1));
        if (group >= head.groups || groups[group].width > SERIAL_BITS)
            return -1;
        row.worker = groups[group].lowest + get(&bits, groups[group].width);
    }
    return (bits.at + 7) / 8 == bits.size ? 0 : -1;
}

static PyObject *unpack(PyObject *module, PyObject *args) {
    const Head *head;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#", &head, &size))
        return NULL;
    int64_t left = size - (int64_t)sizeof(Head);
    if (left >= 0)
        left -= head->groups * (int64_t)sizeof(Group);
    if (left >= 0 && head->rows <= left * 8 / LEAST_ROW_BITS) {
        const Group *groups = (const Group *)(head + 1);
        PyObject *rows = PyByteArray_FromStringAndSize(NULL, head->rows * sizeof(Row));
        Bits bits = {(uint8_t *)(groups + head->groups), left};
        if (!rows || read_rows(*head, groups, bits, (Row *)PyByteArray_AS_STRING(rows)) == 0)
            return rows;
        Py_DECREF(rows);
    }
    return PyErr_Format(PyExc_ValueError, "the packed rows are malformed");
}

static PyMethodDef functions[] = {{"pack", pack, METH_VARARGS}, {"unpack", unpack, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_packing", .m_methods = functions};

PyMODINIT_FUNC PyInit__packing(void) { return PyModule_Create(&definition); }
