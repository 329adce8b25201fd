/* Answers questions about an encoded value without building its objects, of which 1 MiB can hold a million.
 *
 * encoded_rules.py defines each function in Python. All but `is_value` need a value that it has passed. */

#include "msgpack.h"

#define MAX_DEPTH 64
#define MAX_INT_BYTES 512
#define REFERENCE_BYTES 68
#define NAME_BYTES 28 /* at its start */
#define MAX_DIMENSIONS 64 /* NumPy's */

enum { EXT_ARRAY = 1, EXT_BIG_INT, EXT_SCORED, EXT_WEIGHTED, EXT_BLOB };

static Reader reader_of(Py_buffer blob) { return (Reader){blob.buf, (uint8_t *)blob.buf + blob.len}; }
static PyObject *not_a_value(void) { return PyErr_Format(PyExc_ValueError, "malformed value"); }

/* is_value */

#define EACH_BYTE(value) (0x0101010101010101ULL * (value))

/* Reads the next eight bytes, if there are so many. */
static bool peek_eight(Reader text, uint64_t *eight) {
    return text.end - text.at >= 8 && memcpy(eight, text.at, 8);
}

static bool has_byte_under(uint64_t eight, uint8_t limit) {
    return (eight - EACH_BYTE(limit)) & ~eight & EACH_BYTE(0x80);
}

static bool needs_escape(uint64_t eight) {
    return has_byte_under(eight, 32) | has_byte_under(eight ^ EACH_BYTE('"'), 1) |
           has_byte_under(eight ^ EACH_BYTE('\\'), 1);
}

static bool is_utf8(Token string) {
    static const uint32_t least_point[] = {0, 0, 0x80, 0x800, 0x10000};
    for (Reader text = payload_of(string); text.at < text.end;) {
        uint8_t lead = *text.at++;
        if (lead < 0x80) {
            for (uint64_t eight; peek_eight(text, &eight) && !(eight & EACH_BYTE(0x80));)
                text.at += 8;
            continue;
        }
        int length = lead >= 0xF8 ? 0 : lead >= 0xF0 ? 4 : lead >= 0xE0 ? 3 : lead >= 0xC0 ? 2 : 0;
        if (!length || text.end - text.at < length - 1)
            return false;
        uint32_t point = lead & 0x7F >> length;
        for (int k = 1; k < length; k++) {
            if (*text.at >> 6 != 2)
                return false;
            point = point << 6 | (*text.at++ & 0x3F);
        }
        if (point < least_point[length] || point > 0x10FFFF || (point >= 0xD800 && point <= 0xDFFF))
            return false;
    }
    return true;
}

/* The bytes in each item of a dtype, or 0 if it is not allowed. */
static uint64_t item_bytes(Token name) {
    static const struct { char name[8]; uint8_t bytes; } dtypes[] = {
        {"float32", 4}, {"float64", 8}, {"float16", 2}, {"int64", 8}, {"int32", 4}, {"int16", 2},
        {"int8", 1}, {"uint64", 8}, {"uint32", 4}, {"uint16", 2}, {"uint8", 1}, {"bool", 1},
    };
    for (size_t i = 0; i < sizeof dtypes / sizeof *dtypes; i++)
        if (name.word == strlen(dtypes[i].name) && !memcmp(name.data, dtypes[i].name, name.word))
            return dtypes[i].bytes;
    return 0;
}

/* NumPy refuses a shape whose size overflows, even where a length of 0 makes the array empty. */
static bool is_array(Reader payload) {
    Token head, name, shape, length, data;
    if (!read_typed(&payload, LIST, &head) || head.word != 3 || !read_typed(&payload, STRING, &name))
        return false;
    int64_t size = item_bytes(name);
    if (!size || !read_typed(&payload, LIST, &shape) || shape.word > MAX_DIMENSIONS)
        return false;
    bool is_empty = false;
    for (uint64_t axis = 0; axis < shape.word; axis++) {
        if (!read_typed(&payload, UNSIGNED, &length))
            return false;
        is_empty |= !length.word;
        if (length.word && __builtin_mul_overflow(size, length.word, &size))
            return false;
    }
    return read_typed(&payload, BINARY, &data) && data.word == (is_empty ? 0 : (uint64_t)size) && payload.at == payload.end;
}

static bool are_values(Reader *reader, uint64_t count, bool keyed, int depth);

static bool is_pair(Reader payload, int depth) {
    Token head;
    return read_typed(&payload, LIST, &head) && head.word == 2 && are_values(&payload, 2, false, depth) &&
           payload.at == payload.end;
}

/* Of a blob's reference, and any summary after it. */
static uint64_t own_bytes(Token blob) {
    return REFERENCE_BYTES + (blob.word > REFERENCE_BYTES ? 1 + blob.data[REFERENCE_BYTES] : 0);
}

static bool is_extension(Token token, int depth) {
    if (token.code == EXT_BLOB)
        return token.word >= own_bytes(token) && (token.word - own_bytes(token)) % REFERENCE_BYTES == 0;
    if (token.code == EXT_BIG_INT)
        return token.word <= MAX_INT_BYTES;
    if (token.code == EXT_ARRAY)
        return depth && is_array(payload_of(token));
    return depth && (token.code == EXT_SCORED || token.code == EXT_WEIGHTED) && is_pair(payload_of(token), depth - 1);
}

/* Reads `count` values, each after a string if `keyed`. They may nest `depth` levels further. */
static bool are_values(Reader *reader, uint64_t count, bool keyed, int depth) {
    for (Token token; count; count--) {
        if (keyed && !(read_typed(reader, STRING, &token) && is_utf8(token)))
            return false;
        if (!read_token(reader, &token))
            return false;
        if (token.type == STRING && !is_utf8(token))
            return false;
        if (token.type == EXTENSION && !is_extension(token, depth))
            return false;
        if (token.type >= LIST && !(depth && are_values(reader, token.word, token.type == MAP, depth - 1)))
            return false;
    }
    return true;
}

static PyObject *is_value(PyObject *module, PyObject *given) {
    BORROWED(blob);
    if (PyObject_GetBuffer(given, &blob, PyBUF_SIMPLE) < 0)
        return NULL;
    Reader reader = reader_of(blob);
    return PyBool_FromLong(are_values(&reader, 1, false, MAX_DEPTH) && reader.at == reader.end);
}

/* pick */

static PyObject *pick_from(Reader *reader, PyObject *plan) {
    Reader start = *reader;
    Token head, key;
    if (!PyDict_Check(plan) || !read_typed(reader, MAP, &head)) {
        *reader = start;
        if (!skip_value(reader))
            return not_a_value();
        return PyBytes_FromStringAndSize((const char *)start.at, reader->at - start.at);
    }
    OWNED members = PyDict_New();
    for (uint64_t left = head.word; members && left; left--) {
        if (!read_typed(reader, STRING, &key))
            return not_a_value();
        OWNED name = PyUnicode_DecodeUTF8((const char *)key.data, key.word, NULL);
        PyObject *inner_plan = name ? PyDict_GetItemWithError(plan, name) : NULL;
        if (PyErr_Occurred())
            return NULL;
        if (!inner_plan) {
            *reader = start;
            return skip_value(reader) ? Py_NewRef(Py_None) : not_a_value();
        }
        OWNED member = pick_from(reader, inner_plan);
        if (!member || PyDict_SetItem(members, name, member) < 0)
            return NULL;
    }
    return members ? Py_NewRef(PyDict_GET_SIZE(members) == PyDict_GET_SIZE(plan) ? members : Py_None) : NULL;
}

static PyObject *pick(PyObject *module, PyObject *args) {
    BORROWED(blob);
    PyObject *plan;
    if (!PyArg_ParseTuple(args, "y*O!", &blob, &PyDict_Type, &plan))
        return NULL;
    Reader reader = reader_of(blob);
    return pick_from(&reader, plan);
}

/* floats */

static double big_int_as_float(Token token) {
    OWNED whole = _PyLong_FromByteArray(token.data, token.word, false, true);
    return whole ? PyLong_AsDouble(whole) : -1;
}

static PyObject *floats(PyObject *module, PyObject *given) {
    BORROWED(blob);
    if (PyObject_GetBuffer(given, &blob, PyBUF_SIMPLE) < 0)
        return NULL;
    Reader reader = reader_of(blob);
    Token head, token;
    if (!read_typed(&reader, LIST, &head) || head.word > (uint64_t)blob.len)
        Py_RETURN_NONE;
    OWNED result = PyBytes_FromStringAndSize(NULL, head.word * sizeof(double));
    if (!result)
        return NULL;
    double *numbers = (double *)PyBytes_AS_STRING(result);
    bool overflowed = false;
    for (uint64_t i = 0; i < head.word; i++) {
        if (!read_token(&reader, &token))
            return not_a_value();
        if (token.type == REAL)
            numbers[i] = real_of(token);
        else if (token.type == UNSIGNED)
            numbers[i] = token.word;
        else if (token.type == NEGATIVE)
            numbers[i] = (int64_t)token.word;
        else if (token.type != EXTENSION || token.code != EXT_BIG_INT)
            Py_RETURN_NONE;
        else if (!overflowed && (numbers[i] = big_int_as_float(token)) == -1 && PyErr_Occurred())
            overflowed = true, PyErr_Clear();
    }
    return overflowed ? PyErr_Format(PyExc_OverflowError, "an integer is too large for a float") : Py_NewRef(result);
}

/* normal_form */

static bool write_values(Reader *reader, uint64_t count, Buffer *out);

/* An integer of 64 bits needs no extension. A larger one has `bit_length() // 8 + 1` bytes. */
static void write_big_int(Token token, Buffer *out) {
    Reader digits = payload_of(token);
    bool is_negative = token.word && *digits.at >> 7;
    uint8_t sign = is_negative ? 0xFF : 0;
    while (digits.at < digits.end && *digits.at == sign)
        digits.at++;
    size_t size = digits.end - digits.at;
    bool shows_sign = size && *digits.at >> 7 == is_negative;
    if (size < 8 || (size == 8 && (shows_sign || !is_negative))) {
        Token small = {is_negative ? NEGATIVE : UNSIGNED, is_negative ? UINT64_MAX : 0};
        while (digits.at < digits.end)
            small.word = small.word << 8 | *digits.at++;
        write_head(out, small);
        return;
    }
    bool is_lowest = is_negative && *digits.at == 0x80; /* of its size, and so with one more bit in its magnitude */
    for (size_t i = 1; is_lowest && i < size; i++)
        is_lowest = !digits.at[i];
    bool needs_sign = !shows_sign || is_lowest;
    write_head(out, (Token){EXTENSION, size + needs_sign, .code = EXT_BIG_INT});
    append(out, &sign, needs_sign);
    append(out, digits.at, size);
}

/* The payload of an array, a Scored or a Weighted is a list. */
static bool write_extension(Token token, Buffer *out) {
    BUFFER(payload);
    Reader reader = payload_of(token);
    if (token.code == EXT_BLOB) {
        append(&payload, token.data, own_bytes(token));
        memset(payload.data, 0, NAME_BYTES);
    } else if (!write_values(&reader, 1, &payload))
        return false;
    write_token(out, (Token){EXTENSION, payload.size, (uint8_t *)payload.data, token.code});
    return true;
}

typedef struct {
    uint64_t prefix; /* the key's first bytes, which settle most comparisons without a look elsewhere */
    const uint8_t *key;
    uint32_t key_bytes, start, stop; /* the last two are where the member is in its map's buffer */
} Member;

static int compare_keys(const Member *first, const Member *second) {
    if (first->prefix != second->prefix)
        return first->prefix < second->prefix ? -1 : 1;
    int order = memcmp(first->key, second->key, Py_MIN(first->key_bytes, second->key_bytes));
    return order ? order : (int)first->key_bytes - (int)second->key_bytes;
}

static int compare_members(const void *first, const void *second) {
    int order = compare_keys(first, second);
    return order ? order : ((const Member *)first)->start < ((const Member *)second)->start ? -1 : 1;
}

/* Sorts by key. Of two members with one key, the later stands. */
static bool write_map(Reader *reader, uint64_t count, Buffer *out) {
    BUFFER(written); BUFFER(listed);
    for (uint64_t i = 0; i < count; i++) {
        Token key;
        size_t start = written.size;
        if (!read_typed(reader, STRING, &key))
            return false;
        write_token(&written, key);
        if (!write_values(reader, 1, &written))
            return false;
        uint64_t prefix = 0;
        memcpy(&prefix, key.data, Py_MIN(key.word, sizeof prefix));
        append(&listed, &(Member){__builtin_bswap64(prefix), key.data, key.word, start, written.size}, sizeof(Member));
    }
    Member *members = (Member *)listed.data;
    if (count > 1)
        qsort(members, count, sizeof(Member), compare_members);
    uint64_t kept = 0;
    for (uint64_t i = 0; i < count; i++)
        if (i + 1 == count || compare_keys(members + i, members + i + 1))
            members[kept++] = members[i];
    write_head(out, (Token){MAP, kept});
    for (uint64_t i = 0; i < kept; i++)
        append(out, written.data + members[i].start, members[i].stop - members[i].start);
    return true;
}

static bool write_values(Reader *reader, uint64_t count, Buffer *out) {
    for (Token token; count; count--) {
        if (!read_token(reader, &token))
            return false;
        bool sound = true;
        if (token.type == MAP)
            sound = write_map(reader, token.word, out);
        else if (token.type == EXTENSION && token.code == EXT_BIG_INT)
            write_big_int(token, out);
        else if (token.type == EXTENSION)
            sound = write_extension(token, out);
        else
            write_token(out, token);
        if (!sound || (token.type == LIST && !write_values(reader, token.word, out)))
            return false;
    }
    return true;
}

static PyObject *normal_form(PyObject *module, PyObject *given) {
    BORROWED(blob); BUFFER(out);
    if (PyObject_GetBuffer(given, &blob, PyBUF_SIMPLE) < 0)
        return NULL;
    Reader reader = reader_of(blob);
    Reader ahead = reader;
    if (!are_values(&ahead, 1, false, MAX_DEPTH) || !write_values(&reader, 1, &out))
        return not_a_value();
    return PyBytes_FromStringAndSize(out.data, out.size);
}

/* as_json */

#include "json.h"

static PyObject *as_json(PyObject *module, PyObject *args) {
    BORROWED(blob); BUFFER(out);
    Json json = {&out};
    if (!PyArg_ParseTuple(args, "y*OO", &blob, &json.dumps, &json.slowly))
        return NULL;
    Reader reader = reader_of(blob);
    Reader ahead = reader;
    if (!are_values(&ahead, 1, false, MAX_DEPTH))
        return not_a_value();
    return put_value(&json, &reader) ? PyBytes_FromStringAndSize(out.data, out.size) : NULL;
}

static PyMethodDef functions[] = {
    {"is_value", is_value, METH_O},
    {"pick", pick, METH_VARARGS},
    {"floats", floats, METH_O},
    {"normal_form", normal_form, METH_O},
    {"as_json", as_json, METH_VARARGS},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_encoded", .m_methods = functions};

PyMODINIT_FUNC PyInit__encoded(void) { return PyModule_Create(&definition); }
