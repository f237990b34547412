// The controller role: takes part in the election and, while it leads, serves protocol/*_service.proto.
#pragma once

#include <memory>

#include "controller/settings.h"
#include "runtime/metadata_store.h"
#include "runtime/runtime.h"

namespace strew {

class Controller {
 public:
  Controller(Runtime& runtime, MetadataStore& metadata, ControllerSettings settings);
  ~Controller();

  // Returns only on a fatal error: the address is in use, or the control state is of an unknown format.
  Task<Result<>> run();

  bool is_leader() const;

 private:
  class State;

  std::unique_ptr<State> state_;
};

}  // namespace strew
