# Damage, or trouble with the machine?

## The problem

0.1.0 listed the SQLite errors that are not damage, and took every other for damage. So running out of memory, or a
read-only folder, set a sound history aside. If the same error came while reading it back, the file was deleted. The log
did the same for any failed read, such as one with no descriptor left. Such trouble tends to hit every replica at once.

## The choice

The list is now of what is damage, because the two mistakes differ in cost. Damage taken for trouble stops one replica
with an alarm. Trouble taken for damage can destroy the last copy.

To see which errors real damage gives, bytes throughout a 45 KB history were flipped in three ways each, and the file was
read, written and expired. Of 37,544 flips that were noticed:

| Error | Count | Now |
| --- | --- | --- |
| Our own checks | 34,237 | Damage |
| `CORRUPT`, `NOTADB`, `ERROR`, or a schema that is not text | 3,298 | Damage |
| `FULL`, from a huge page number | 6 | SQLite's limit on pages is raised, so that it says `CORRUPT` |
| `READONLY`, from byte 18 of the header | 3 | That byte is checked before the file is opened |
| Out of memory | 0 | Trouble |

0.1.0 feared that a damaged length would ask for gigabytes. SQLite bounds lengths by the file's size, so it never did.

## A sync that failed

Linux marks pages clean when their write fails, and keeps them readable. A restarted replica read such a record, synced
the file without error, and then spoke for a write that the disk lacked. It now syncs the last segment, drops it from the
cache and reads it again, and does the same for SQLite's WAL. Writing the last record again was rejected, because a power
cut during that could tear a record that had been confirmed. This is tested with a model of the cache, not a failing device.
