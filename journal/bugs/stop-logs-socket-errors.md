# Since Python 3.13, every stop of a peer logged two errors about its sockets

- **Found by** an independent tester (a model).
- **Symptom.** "Unable to clean up listening UNIX socket".
- **Cause.** A socket is bound through an alias in `/proc/self/fd`, whose descriptor was then closed. A closing server now removes that name.
- **Fix.** The descriptor stays open until the server has closed. The reproduction passes with Python 3.15.
- **Cost.** One descriptor for each socket.
- **Test.** `test_bound_name_of_a_socket_stays_valid_while_it_is_served`.
