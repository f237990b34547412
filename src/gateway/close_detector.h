// Finds a close that Socket::get_peer_state cannot show: over TCP, a client's FIN waits behind its unsent data.
#pragma once

#include "base/result.h"
#include "runtime/sync.h"

namespace strew {

class CloseDetector {
 public:
  virtual ~CloseDetector() = default;

  // True if the connection has so much unanswered input that the client may have been unable to send more, or if
  // the client may have been cut off since it was last known to be open.
  virtual bool may_hide_close() const = 0;
  // Succeeds if the client's socket was open at some time after the call. Returns kSessionEnded if it is closed.
  virtual Task<Result<>> confirm_open() = 0;
  // The last time at which confirm_open advanced, or waited briefly for something other than the client.
  virtual TimePoint get_progress_time() const = 0;
};

}  // namespace strew
