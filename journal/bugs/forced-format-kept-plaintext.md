# A forced format kept plaintext

**Found by** independent model-run tests.

**Symptom.** A disk of 0.2.0 was enlarged 16 times and formatted with `--force`. `plaintext_bytes` reached 0 while 3.1 of its 4.2 MB of plaintext remained.

**Cause.** The larger logs and checkpoint slots covered the start of the former data area, and the eraser covers only the new one. Also, a forced format counted a device with zeros at both ends as free of plaintext.
That is what an old disk looks like once its superblocks are zeroed, which a format requires.

**Fix.** A forced format erases the metadata areas before it writes a superblock, and never counts the device as free of plaintext. It skips the first 128 KiB, where no release stores client data.
Erasing them would make a device look blank after a crash in the format. Erasing in the background was rejected, because the catalog writes to those areas meanwhile.

**Cost.** A forced format reads 0.4% of the disk, and writes the parts of that which are not zeros. A blank device that is formatted with `--force` is read once in the background.

**Test.** `PlaintextTest.ForcedFormatErasesTheMetadataAreasAlsoIfTheEndsAreZeros`.
