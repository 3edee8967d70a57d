# An added input was taken for an earlier one

- **Found by:** An independent tester (a model).
- **Symptom:** `prepare` refused a new `books/part-0.txt` beside an earlier `web/part-0.txt` of equal size,
  and advised deleting the corpus.
- **Cause:** The first input with the recorded name and size was chosen.
- **Fix:** prepare.json also records a hash of both ends of each input, which decides among such inputs. The
  whole text is still compared. Where an earlier release recorded no hash, the error says to list the
  earlier inputs first.
- **Cost:** Up to two small reads for each input. The field is optional, so the format's version stays 3.
- **Test:** `test_prepare_output.py`: `test_added_input_may_have_the_name_and_size_of_an_earlier_one`.
