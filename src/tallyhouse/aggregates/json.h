/* Writes a valid value as JSON, as `values.to_json` shows it. It is a part of _encoded.c. */

typedef struct {
    Buffer *out;
    PyObject *dumps, *slowly;
} Json;

#define PUT(json, literal) append((json)->out, literal, sizeof literal - 1)

static bool put_result(Json *json, PyObject *function, PyObject *argument) {
    OWNED given = argument;
    OWNED text = given ? PyObject_CallOneArg(function, given) : NULL;
    const char *data = text ? PyBytes_AsString(text) : NULL;
    if (data)
        append(json->out, data, PyBytes_GET_SIZE(text));
    return data;
}

static bool put_slowly(Json *json, const uint8_t *start, const uint8_t *stop) {
    return put_result(json, json->slowly, PyBytes_FromStringAndSize((const char *)start, stop - start));
}

static void put_whole(Json *json, uint64_t magnitude, bool is_negative) {
    char digits[21], *at = digits + sizeof digits;
    do
        *--at = '0' + magnitude % 10;
    while (magnitude /= 10);
    if (is_negative)
        *--at = '-';
    append(json->out, at, digits + sizeof digits - at);
}

static bool put_real(Json *json, double real) {
    if (isfinite(real))
        return put_result(json, json->dumps, PyFloat_FromDouble(real));
    const char *name = isnan(real) ? "nan" : real < 0 ? "-inf" : "inf";
    PUT(json, "{\"$float\":\"");
    append(json->out, name, strlen(name));
    PUT(json, "\"}");
    return true;
}

static void put_string(Json *json, Token string) {
    static const char brief[] = {['\b'] = 'b', ['\t'] = 't', ['\n'] = 'n', ['\f'] = 'f', ['\r'] = 'r', [31] = 0};
    char *at = reserve(json->out, 6 * string.word + 2);
    *at++ = '"';
    for (Reader text = payload_of(string); text.at < text.end; text.at++) {
        for (uint64_t eight; peek_eight(text, &eight) && !needs_escape(eight); text.at += 8)
            at = (char *)memcpy(at, &eight, 8) + 8;
        if (text.at == text.end)
            break;
        uint8_t byte = *text.at;
        if (byte < 32 || byte == '"' || byte == '\\')
            *at++ = '\\';
        if (byte >= 32 || brief[byte])
            *at++ = byte >= 32 ? byte : brief[byte];
        else
            at = (char *)memcpy(at, (char[]){'u', '0', '0', '0' + byte / 16, "0123456789abcdef"[byte % 16]}, 5) + 5;
    }
    *at++ = '"';
    json->out->size = at - json->out->data;
}

static void put_binary(Json *json, Token binary) {
    static const char digits[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    PUT(json, "{\"$bytes\":\"");
    for (uint64_t start = 0; start < binary.word; start += 3) {
        int size = Py_MIN(3, binary.word - start);
        uint32_t bits = 0;
        char four[4];
        for (int k = 0; k < size; k++)
            bits |= binary.data[start + k] << (16 - 8 * k);
        for (int k = 0; k < 4; k++)
            four[k] = k > size ? '=' : digits[bits >> (18 - 6 * k) & 63];
        append(json->out, four, 4);
    }
    PUT(json, "\"}");
}

static bool is_tag(Token key) {
    static const char *tags[] = {"$float", "$bytes", "$dict", "$array", "$scored", "$weighted", "$blob"};
    for (size_t i = 0; key.word && *key.data == '$' && i < sizeof tags / sizeof *tags; i++)
        if (key.word == strlen(tags[i]) && !memcmp(key.data, tags[i], key.word))
            return true;
    return false;
}

static bool put_value(Json *json, Reader *reader);

/* One of an array's, in little-endian order. `kind` is the first letter of its dtype. */
static bool put_item(Json *json, const uint8_t *item, int size, char kind) {
    const char *bytes = (const char *)item;
    if (kind == 'f')
        return put_real(json, (size == 2 ? PyFloat_Unpack2 : size == 4 ? PyFloat_Unpack4 : PyFloat_Unpack8)(bytes, true));
    bool is_negative = kind == 'i' && item[size - 1] >> 7;
    uint64_t word = is_negative ? UINT64_MAX : 0;
    while (size--)
        word = word << 8 | item[size];
    if (kind == 'b')
        word ? PUT(json, "true") : PUT(json, "false");
    else
        put_whole(json, is_negative ? -word : word, is_negative);
    return true;
}

static bool put_array(Json *json, Reader *fields) {
    Token name = {0}, data = {0};
    read_token(fields, &name);
    PUT(json, "{\"$array\":{\"dtype\":");
    put_string(json, name);
    PUT(json, ",\"shape\":");
    put_value(json, fields);
    PUT(json, ",\"data\":[");
    read_token(fields, &data);
    for (uint64_t at = 0, size = item_bytes(name); at < data.word; at += size) {
        if (at)
            PUT(json, ",");
        if (!put_item(json, data.data + at, size, *name.data))
            return false;
    }
    PUT(json, "]}}");
    return true;
}

/* Any but a huge integer or a blob. */
static bool put_extension(Json *json, Token extension) {
    Reader fields = payload_of(extension);
    read_token(&fields, &(Token){0});
    if (extension.code == EXT_ARRAY)
        return put_array(json, &fields);
    bool is_scored = extension.code == EXT_SCORED;
    is_scored ? PUT(json, "{\"$scored\":{\"score\":") : PUT(json, "{\"$weighted\":{\"array\":");
    if (!put_value(json, &fields))
        return false;
    is_scored ? PUT(json, ",\"item\":") : PUT(json, ",\"weight\":");
    if (!put_value(json, &fields))
        return false;
    PUT(json, "}}");
    return true;
}

/* One that repeats a key is left to Python. */
static bool put_map(Json *json, Reader *reader, uint64_t count, const uint8_t *start) {
    BUFFER(listed);
    size_t before = json->out->size;
    Reader ahead = *reader;
    Token first;
    bool is_odd = false, is_tagged = count == 1 && read_token(&ahead, &first) && is_tag(first);
    is_tagged ? PUT(json, "{\"$dict\":{") : PUT(json, "{");
    for (uint64_t i = 0; i < count; i++) {
        Token key = {0};
        read_token(reader, &key);
        if (i)
            PUT(json, ",");
        put_string(json, key);
        PUT(json, ":");
        if (count > 1)
            append(&listed, &(Member){0, key.data, key.word, i}, sizeof(Member));
        if (!put_value(json, reader))
            return false;
    }
    is_tagged ? PUT(json, "}}") : PUT(json, "}");
    Member *members = (Member *)listed.data;
    if (count > 1)
        qsort(members, count, sizeof(Member), compare_members);
    for (uint64_t i = 1; i < count; i++)
        is_odd |= !compare_keys(members + i - 1, members + i);
    if (is_odd)
        json->out->size = before;
    return !is_odd || put_slowly(json, start, reader->at);
}

static bool put_value(Json *json, Reader *reader) {
    const uint8_t *start = reader->at;
    Token token = {0};
    read_token(reader, &token);
    switch (token.type) {
    case CONSTANT: token.word == 0xC0 ? PUT(json, "null") : token.word == 0xC2 ? PUT(json, "false") : PUT(json, "true"); break;
    case UNSIGNED: put_whole(json, token.word, false); break;
    case NEGATIVE: put_whole(json, -token.word, true); break;
    case STRING: put_string(json, token); break;
    case BINARY: put_binary(json, token); break;
    case REAL: return put_real(json, real_of(token));
    case EXTENSION:
        return token.code == EXT_BIG_INT || token.code == EXT_BLOB ? put_slowly(json, start, reader->at) : put_extension(json, token);
    case MAP: return put_map(json, reader, token.word, start);
    case LIST:
        PUT(json, "[");
        for (uint64_t i = 0; i < token.word; i++) {
            if (i)
                PUT(json, ",");
            if (!put_value(json, reader))
                return false;
        }
        PUT(json, "]");
    }
    return true;
}
