# Bug 3035: `submit` on a closed job hid most of its grades

See [bug 3034](bug-3034-left-out.md), which has the same rule.
