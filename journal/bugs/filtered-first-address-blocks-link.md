# A filtered first address blocked a link

- **Found by** an independent tester (a model).
- **Symptom:** a name with a silent IPv6 address and a working IPv4 one never connected.
- **Cause:** addresses were tried in turn, and the link's timeout ended the first attempt.
- **Fix:** the next address is tried after 0.5 s, beside the earlier ones.
- **Cost:** none.
- **Test:** `test_second_address_is_tried_while_the_first_is_silent`.
