// The queue that carries requests from the host's threads to the Go half.
#pragma once

#include "status.hh"

namespace ringkv {

// Queues a copy of request. If future is not NULL, it receives the outcome, or NULL on an error.
ringkv_status submit_request(bridge_request request, ringkv_future **future);

// Reports whether this process was forked after the library was loaded, and so lacks its threads.
bool is_forked_process();
ringkv_status report_fork();

}  // namespace ringkv
