# A Range header made a controller take gigabytes without a token

**Found by** independent model-run tests of 0.3.0: 32 requests of 8 KB for the page's script took 2.5 GiB.

**Cause.** cpp-httplib builds a multipart response in memory, with one copy of the body for each of 2,700 ranges. The listener counted the response only afterwards.

**Fix.** The listener removes the field before the library sees it, since a server may ignore it. Clearing `request.ranges` before routing was the proposal, but the library has then already
parsed the field with `std::regex`, which recurses for each character. The library also starts a header line after a bare LF, so the removal does too.

**Test.** `test_range_header_does_not_multiply_a_response`.
