# Which task a command's line answers

**The problem.** Replies were matched to tasks by their order. A program that wrote one line twice, 30 ms apart, had the
second taken for its next task's reply. From then on every reply was one behind: 34 of 40 complete seals held the previous
input's value. The worker did end a program that spoke while idle, but a busy worker's programs are never idle.

**The options.** Only the last was built. The others fail on an input that can be named without running them.

1. *Wait a little after each reply.* A stray line can always come later than the wait.
2. *Send one space, and wait until the program has read it.* A program that reads in turn has then written all that it had
   for the last task. This keeps every process and needs no change to any program. It fails for one that reads ahead or
   writes from a timer, as a Node.js program or a pipeline does.
3. *Require an id in each reply.* It is exact, but every existing program would fail every task.
4. *Start a process for each task.* It is exact too, but no program could load a model once.
5. *Keep a process only if it repeats the task's id.* This was chosen. Old programs still give right answers, and one more
   field gives them their speed back.

The time from a task to its result, with one slot and a scripted gateway, on a busy AMD EPYC machine. Each is the mean of 100.

| Program | With `task_id` | Without |
| --- | --- | --- |
| `jq` | 0.34 ms | 43 ms |
| Python | 0.34 ms | 55 ms |

A process that is used once is not killed at its reply. It may still be saving something, and its first line may itself be
the stray one. So its input is closed, and the reply stands once it has exited, or after a second, with no further line.

The field is not called `id`, because programs may already put an item's own `id` in their replies. Ids count over all of
a command's processes, so a program that counts its own lines, and so would drift, is soon found out.
