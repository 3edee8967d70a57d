# CSV, JSON arrays and Parquet as streams

`prepare` refused CSV and JSON arrays, and needed memory for a whole row group of Parquet, which for most writers is the whole file.

- **CSV.** `csv.Sniffer` guesses from the data, and prose is full of every delimiter. The delimiter is instead the one by which a line has the column
  `--field`. The first version took a row whose cell was the word "text" for the header; a title above it must now have fewer cells. A row with another
  number of cells is malformed, since an unquoted comma would silently cut the text. A wrong quote cannot be skipped, since it hides the following rows.
- **JSON arrays** use the standard decoder on a sliding block, so they accept what JSON Lines does, such as `NaN`, without another dependency. An error counts as the end of the block only
  near that end or within a string; otherwise one bad byte would load the rest of the file.
- **Parquet** is read through a buffer of 4 MiB, in batches of about 1 MiB. With 400 MB of text, the peak was 543 MB for one row group and 555 MB for documents of 400 kB,
  beside 443 and 488 MB for JSON Lines, in one run each. A page is still read whole, and compressed Parquet files of chats still read a row group, since their columns would need backward seeks.
