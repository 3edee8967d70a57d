# An unread standard error froze a peer

- **Found by** an independent tester (a model).
- **Symptom:** after about 700 steps it neither voted nor handled SIGTERM.
- **Cause:** the event loop wrote each log line to a full pipe.
- **Fix:** the handler polls before it writes, keeps up to 1 MiB, and then counts the lines that it drops. A writer
  thread would have reordered the final error, and lost lines at an upgrade's exec.
- **Cost:** a reader that stops for long loses lines, and is told how many.
- **Test:** `test_full_pipe_delays_log_lines_and_not_the_process`.
- **The first attempt failed:** polling suffices for a pipe, but a tester showed that a terminal is writable with room
  for one byte. It is now opened again with O_NONBLOCK (`test_unread_terminal_blocks_no_log_line`).
