# Muon crashed in step 1 at many widths

- **Found by** an independent tester (a model).
- **Symptom:** at widths such as 352, 800 and 1,056, every start ended with `ValueError: could not broadcast input array`.
- **Cause:** a tensor's last rows can fit into the chunk of its previous segment. A direction keyed its pieces by chunk, so the second replaced the first.
- **Fix:** the two are adjacent, since the first has whole blocks. `list_muon_matrices` joins them, so a matrix has one piece for each chunk, and no code counts a chunk twice.
  It applies to every numerics version: no run with such a layout could apply a step.
- **Cost:** none. The layout is unchanged.
- **Tests:** `test_pieces_cover_each_matrix_once_at_every_width` and `test_update_equals_that_of_pytorch_at_every_row_count`.
