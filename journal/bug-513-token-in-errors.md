# Bug 513: errors printed a whole token

**Found by** an independent model tester of the operator's tools.

**How it showed.** A profile's text was given as its path, or a profile had a second `token =` line under `[nodes]`. The error quoted the token.

**Cause.** Many errors quote the value that they refuse, and a token can be pasted into any of them.

**Fix.** Every `TallyhouseError` hides the signature of any token in its message, and any private key, and so do the command line's usage errors. A path of several lines is refused as a file's text, and is not quoted.

**Test.** `tests/config/test_no_token_in_errors.py`.

**Cost.** One search of each error's message. Not measured.
