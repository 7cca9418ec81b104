# Two input folders with the same base name were merged

**How it showed.** With `--input old/data --input new/data` the job found one folder, `data`, with the files of both. Nothing was said unless two files had the same name.

**Found by.** An independent tester.

**Cause.** Only the names of files were compared.

**Fix.** The base names of the inputs themselves are compared, so two folders are refused like two files.

**Test.** `two_folders_with_one_base_name_are_not_merged` in `crates/client`.

**Cost.** Whoever wants two folders merged must now do that first.
