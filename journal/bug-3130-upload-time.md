# Bug 3130: an upload's time counted as the cluster's silence

See [bug 3129](bug-3129-needless-uploads.md).
