# A request that failed only once

> **Bugs of 9d21989: files.** A C++ request threw once, and then said that it had ended well.

**How it showed.** A tester of the clients saw it by reading `weft.hpp`. After `test()` or `wait()` had thrown, the next `wait()` returned as it does after a success.

**The cause.** The handle was released, and a request without one counted as ended.

**The fix.** The request keeps its failure, and throws it again.

**The test** is `test_a_cpp_request_that_has_failed_never_succeeds`.

**The cost.** A larger `Request`. The C API is unchanged.
