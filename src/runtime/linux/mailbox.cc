#include "runtime/linux/mailbox.h"

#include <sys/eventfd.h>

namespace strew {

Mailbox::Mailbox() : event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) { STREW_CHECK(event_.is_open()); }

void Mailbox::post(Function function) {
  {
    const std::scoped_lock lock(mutex_);
    functions_.push_back(std::move(function));
    if (functions_.size() > 1) return;  // The loop has been woken for the first one.
  }
  ::eventfd_write(event_.get(), 1);
}

std::vector<Mailbox::Function> Mailbox::take_all() {
  eventfd_t post_count = 0;
  ::eventfd_read(event_.get(), &post_count);
  const std::scoped_lock lock(mutex_);
  return std::exchange(functions_, {});
}

}  // namespace strew
