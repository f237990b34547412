#include "gateway/nbd/nbd_handshake.h"

#include <algorithm>

#include "gateway/nbd/nbd_stream.h"
#include "protocol/volume_name.h"

namespace strew::nbd {
namespace {

constexpr size_t kExportNamePaddingBytes = 124;
// packaging/resume_guests.py recognizes a gateway by it.
constexpr std::string_view kExportDescription = "Strew volume";

// data is a valid NBD_OPT_INFO or NBD_OPT_GO whose export name has name_bytes.
bool is_description_requested(Bytes data, size_t name_bytes) {
  for (size_t offset = sizeof(Uint32) + name_bytes + sizeof(Uint16); offset < data.size(); offset += sizeof(Uint16)) {
    if (load_structure<Uint16>(data.subspan(offset)) == kInfoDescription) return true;
  }
  return false;
}

std::string strip_exclusive_suffix(const std::string& name) {
  return name.ends_with(kExclusiveSuffix) ? name.substr(0, name.size() - kExclusiveSuffix.size()) : name;
}

class Handshake {
 public:
  Handshake(StreamReader& reader, StreamWriter& writer, SessionProvider& sessions, const NbdSettings& settings)
      : reader_(reader), writer_(writer), sessions_(sessions), settings_(settings) {}

  Task<Result<>> exchange_greeting() {
    append_structures(writer_, Greeting{});
    CO_RETURN_IF_ERROR(co_await reader_.fill(sizeof(Uint32)));
    client_flags_ = consume_structure<Uint32>(reader_);
    if ((client_flags_ & ~uint32_t{kFixedNewstyle | kNoZeroes}) != 0) {
      co_return make_error(ErrorCode::kInvalidArgument, "unknown client flags {:#x}", client_flags_);
    }
    co_return {};
  }

  void restore_state(const NbdNegotiation& earlier) {
    client_flags_ = earlier.client_flags;
    export_.features.has_structured_replies = earlier.has_structured_replies;
    context_export_name_ = earlier.context_export_name;
    contexts_ = earlier.contexts;
  }

  Task<Result<NbdNegotiation>> process_options_until_tls() {
    if ((client_flags_ & kFixedNewstyle) == 0) {
      co_return make_error(ErrorCode::kInvalidArgument, "TLS is required, and needs fixed newstyle negotiation");
    }
    for (is_awaiting_tls_ = true; is_awaiting_tls_;) {
      const Result<> result = co_await process_option();
      co_await writer_.drain();
      if (!result) co_return std::unexpected(result.error());
    }
    co_return NbdNegotiation{.client_flags = client_flags_};
  }

  Task<Result<Export>> process_options() {
    while (export_.session == nullptr) {
      const Result<> result = co_await process_option();
      // This delivers the last reply before a close, and stops a client that reads no replies.
      co_await writer_.drain();
      if (!result) co_return std::unexpected(result.error());
    }
    if (context_export_name_ == export_.name) export_.features.contexts = contexts_;
    export_.name = strip_exclusive_suffix(export_.name);
    export_.features.is_read_only = export_.session->is_read_only();
    co_return std::move(export_);
  }

 private:
  Task<Result<>> process_option() {
    CO_RETURN_IF_ERROR(co_await reader_.fill(sizeof(OptionHeader)));
    const auto header = consume_structure<OptionHeader>(reader_);
    if (header.magic != kOptionMagic) {
      co_return make_error(ErrorCode::kInvalidArgument, "invalid option magic {:#x}", header.magic.value());
    }
    option_ = Option{header.option.value()};
    if (header.size_bytes > kMaxOptionBytes) {
      const std::string message =
          fmt::format("the option has {} bytes, and the limit is {}", header.size_bytes.value(), kMaxOptionBytes);
      if (option_ != Option::kExportName) send_error(OptionReply::kTooBig, message);
      co_return std::unexpected(Error{ErrorCode::kInvalidArgument, message});
    }
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await reader_.read(header.size_bytes));
    if (is_awaiting_tls_ && option_ != Option::kAbort) co_return require_tls(data.span());
    if (settings_.move_connection && co_await move_connection(header, data.span())) {
      co_return make_error(ErrorCode::kClosed, "the connection has moved to another thread");
    }
    co_return co_await dispatch_option(data.span());
  }

  Result<> require_tls(Bytes data) {
    if (option_ == Option::kExportName) return make_error(ErrorCode::kUnauthenticated, "the client did not start TLS");
    if (option_ != Option::kStartTls) {
      send_error(OptionReply::kTlsRequired, "this gateway requires TLS; see `strew volume credentials`");
    } else if (!reader_.get_buffered().empty()) {
      return make_error(ErrorCode::kInvalidArgument, "the client sent data before the reply to NBD_OPT_STARTTLS");
    } else if (require_no_data(data)) {
      send_reply(OptionReply::kAck);
      is_awaiting_tls_ = false;
    }
    return {};
  }

  Task<bool> move_connection(OptionHeader header, Bytes data) {
    if (option_ != Option::kExportName && option_ != Option::kInfo && option_ != Option::kGo) co_return false;
    const Result<std::string> name =
        option_ == Option::kExportName ? std::string(to_string_view(data)) : parse_export_request(data);
    if (!name) co_return false;
    co_await writer_.drain();
    std::string unread_input(reinterpret_cast<const char*>(&header), sizeof(header));
    unread_input.append(to_string_view(data)).append(to_string_view(reader_.get_buffered()));
    co_return co_await settings_.move_connection(strip_exclusive_suffix(*name), reader_.get_socket(),
                                                 {client_flags_, export_.features.has_structured_replies,
                                                  context_export_name_, std::move(unread_input), contexts_});
  }

  Task<Result<>> dispatch_option(Bytes data) {
    switch (option_) {
      case Option::kExportName:
        co_return co_await open_by_name(std::string(to_string_view(data)));
      case Option::kAbort:
        send_reply(OptionReply::kAck);
        co_return make_error(ErrorCode::kClosed, "the client aborted the negotiation");
      case Option::kList:
        // Without TLS, the name of an export is all that a client needs to open it.
        if (require_no_data(data)) {
          send_error(OptionReply::kPolicy, "this gateway does not list its exports; use `strew volume list`");
        }
        co_return {};
      case Option::kStartTls:
        if (settings_.tls_context) {
          send_error(OptionReply::kInvalid, "TLS has already started");
        } else {
          send_error(OptionReply::kUnsupported, "this gateway runs without --nbd-tls");
        }
        co_return {};
      case Option::kInfo:
      case Option::kGo:
        co_await describe_export(data);
        co_return {};
      case Option::kStructuredReply:
        if (!require_no_data(data)) co_return {};
        export_.features.has_structured_replies = true;
        send_reply(OptionReply::kAck);
        co_return {};
      case Option::kListMetaContext:
      case Option::kSetMetaContext:
        co_await match_meta_contexts(data);
        co_return {};
    }
    send_error(OptionReply::kUnsupported, fmt::format("option {} is not supported", std::to_underlying(option_)));
    co_return {};
  }

  Task<Result<std::unique_ptr<Session>>> open_session(std::string name, bool is_client) {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<Session> session,
                        co_await sessions_.open_session(strip_exclusive_suffix(name)));
    if (!is_client) co_return session;
    if (name.ends_with(kExclusiveSuffix)) CO_RETURN_IF_ERROR(co_await session->make_exclusive());
    CO_RETURN_IF_ERROR(co_await session->attach_client(reader_.get_socket()));
    co_return session;
  }

  // This option has no error reply, so a failure closes the connection.
  Task<Result<>> open_by_name(std::string name) {
    if (name.size() > kMaxStringBytes) {
      co_return make_error(ErrorCode::kInvalidArgument, "the export name has {} bytes, and the limit is {}",
                           name.size(), kMaxStringBytes);
    }
    CO_ASSIGN_OR_RETURN(export_.session, co_await open_session(name, /*is_client=*/true));
    export_.name = std::move(name);
    append_structures(writer_, make_description(*export_.session, export_.name));
    if ((client_flags_ & kNoZeroes) == 0) writer_.append(Buffer::allocate_zeroed(kExportNamePaddingBytes));
    co_return {};
  }

  Task<> describe_export(Bytes data) {
    Result<std::string> name = parse_export_request(data);
    if (!name) co_return send_error(OptionReply::kInvalid, name.error().message);
    Result<std::unique_ptr<Session>> session = co_await open_session(*name, option_ == Option::kGo);
    if (!session) {
      const bool is_refused = session.error().code == ErrorCode::kUnauthenticated;
      co_return send_error(is_refused ? OptionReply::kPolicy : OptionReply::kUnknown, session.error().message);
    }

    // The block sizes exclude nothing that a client may assume by default, so they are sent even if not requested.
    send_reply(OptionReply::kInfo, {}, Uint16{kInfoExport}, make_description(**session, *name));
    send_reply(OptionReply::kInfo, {}, Uint16{kInfoBlockSize}, BlockSizes{});
    if (is_description_requested(data, name->size())) {
      send_reply(OptionReply::kInfo, kExportDescription, Uint16{kInfoDescription});
    }
    send_reply(OptionReply::kAck);
    if (option_ == Option::kGo) {
      export_.name = std::move(*name);
      export_.session = std::move(*session);
    }
  }

  Task<> match_meta_contexts(Bytes data) {
    const bool is_selection = option_ == Option::kSetMetaContext;
    if (is_selection) contexts_.clear();
    if (is_selection && !export_.features.has_structured_replies) {
      co_return send_error(OptionReply::kInvalid, "metadata contexts need structured replies");
    }
    const Result<MetaContextRequest> request = parse_meta_context_request(data);
    if (!request) co_return send_error(OptionReply::kInvalid, request.error().message);
    if (is_selection) context_export_name_ = request->export_name;
    const std::vector<std::string> offered = co_await list_contexts(request->export_name);
    for (const std::string& context : offered) {
      const auto matches_context = [&](const std::string& query) {
        return query == context || (!is_selection && query.ends_with(':') && context.starts_with(query));
      };
      if (request->queries.empty() ? is_selection : std::ranges::none_of(request->queries, matches_context)) continue;
      send_reply(OptionReply::kMetaContext, context, Uint32(is_selection ? kFirstContextId + contexts_.size() : 0));
      if (is_selection) contexts_.push_back(context);
    }
    send_reply(OptionReply::kAck);
  }

  // An export that cannot be opened is refused later, by the option that opens it.
  Task<std::vector<std::string>> list_contexts(std::string export_name) {
    std::vector<std::string> contexts = {std::string(kAllocationContext)};
    if (!export_name.contains(kSnapshotSeparator)) co_return contexts;
    if (const auto session = co_await open_session(export_name, /*is_client=*/false)) {
      for (const std::string& name : (*session)->list_dirty_bitmaps())
        contexts.push_back(std::string(kDirtyBitmapPrefix) + name);
    }
    co_return contexts;
  }

  bool require_no_data(Bytes data) {
    if (data.empty()) return true;
    send_error(OptionReply::kInvalid, fmt::format("the option takes no data, but has {} bytes", data.size()));
    return false;
  }

  ExportDescription make_description(const Session& session, const std::string& name) const {
    return {session.get_size_bytes(),
            get_transmission_flags({.has_structured_replies = export_.features.has_structured_replies,
                                    .is_read_only = session.is_read_only(),
                                    .is_exclusive = name.ends_with(kExclusiveSuffix)})};
  }

  // The reply's data is the fields, then the text.
  template <WireStructure... Fields>
  void send_reply(OptionReply type, std::string_view text = {}, const Fields&... fields) {
    const OptionReplyHeader header{.option = std::to_underlying(option_),
                                   .type = std::to_underlying(type),
                                   .size_bytes = (text.size() + ... + sizeof(Fields))};
    append_structures(writer_, header, fields...);
    append_text(writer_, text);
  }

  void send_error(OptionReply type, std::string_view message) { send_reply(type, sanitize_message(message)); }

  StreamReader& reader_;
  StreamWriter& writer_;
  SessionProvider& sessions_;
  const NbdSettings& settings_;
  uint32_t client_flags_ = 0;
  bool is_awaiting_tls_ = false;
  Option option_{};                                 // The one being processed.
  std::optional<std::string> context_export_name_;  // The export for which contexts_ are selected.
  std::vector<std::string> contexts_;
  Export export_;
};

}  // namespace

Task<Result<NbdNegotiation>> negotiate_tls(Socket& socket, SessionProvider& sessions, const NbdSettings& settings) {
  StreamReader reader(socket);
  StreamWriter writer(socket);
  Handshake handshake(reader, writer, sessions, settings);
  TaskScope sender(co_await get_executor());
  sender.spawn(writer.run());
  CO_RETURN_IF_ERROR(co_await handshake.exchange_greeting());
  co_return co_await handshake.process_options_until_tls();
}

Task<Result<Export>> negotiate_export(StreamReader& reader, StreamWriter& writer, SessionProvider& sessions,
                                      const NbdSettings& settings, const std::optional<NbdNegotiation>& earlier) {
  Handshake handshake(reader, writer, sessions, settings);
  if (earlier) {
    handshake.restore_state(*earlier);
  } else {
    CO_RETURN_IF_ERROR(co_await handshake.exchange_greeting());
  }
  co_return co_await handshake.process_options();
}

}  // namespace strew::nbd
