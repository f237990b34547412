#include "node/repair/repair_worker.h"

#include <algorithm>

#include "node/repair/repair_task.h"
#include "protocol/conversions.h"

namespace strew {
namespace {

// A task and what its pollers see of it.
struct Job {
  RepairTask task;
  TimePoint expiry_time;
  std::optional<Result<wire::ReconcileResponse>> result;
  bool is_replaced = false;
  Event finished;  // Set with result or is_replaced.
};

// A new leader may reuse a task ID, so the range and its version are part of a job's identity.
struct JobKey {
  RingPosition first;
  uint64_t version;
  uint64_t task_id;

  auto operator<=>(const JobKey&) const = default;
};

}  // namespace

struct RepairWorker::State {
  Result<std::shared_ptr<Job>> find_or_start_job(const JobKey& key, const wire::ReconcileRequest& request) {
    if (const auto entry = jobs.find(key); entry != jobs.end()) return entry->second;
    ASSIGN_OR_RETURN(Range range, from_wire(request.range()));
    cancel_replaced_jobs(key);
    if (jobs.size() >= context.get_settings().max_task_count) {
      return make_error(ErrorCode::kBusy, "the node has {} repair tasks", jobs.size());
    }
    auto job = std::make_shared<Job>(RepairTask(context, request, std::move(range), next_sequence++),
                                     context.get_runtime().now() + context.get_settings().poll_timeout);
    jobs.emplace(key, job);
    scope.spawn(run_job(key, job));
    return job;
  }

  // A range has one task at a time. The job of a former leader would rebuild the same chunks beside the new one until
  // it expired. It cannot serve the new task, because its listing may predate damage that the new task must cover.
  void cancel_replaced_jobs(const JobKey& key) {
    auto entry = jobs.lower_bound({key.first, 0, 0});
    while (entry != jobs.end() && entry->first.first == key.first && entry->first.version <= key.version) {
      const std::shared_ptr<Job> job = entry->second;
      entry = jobs.erase(entry);
      if (job->result) continue;
      context.get_runtime().count_event("repair.task_replaced");
      job->is_replaced = true;
      job->finished.set();
    }
  }

  void cancel_job(const JobKey& key) {
    const auto entry = jobs.extract(key);
    if (entry.empty()) return;
    entry.mapped()->is_replaced = true;
    entry.mapped()->finished.set();
  }

  // A result that no request is waiting for stays for one reply interval.
  Task<> run_job(JobKey key, std::shared_ptr<Job> job) {
    Runtime& runtime = context.get_runtime();
    TaskScope work(runtime);
    work.spawn([&]() -> Task<> {
      job->result = co_await job->task.run();
      job->finished.set();
    });
    while (runtime.now() < job->expiry_time && !job->finished.is_set()) co_await job->finished.wait(job->expiry_time);
    if (job->result) {
      co_await sleep_for(context.get_settings().reply_interval);
    } else if (!job->is_replaced) {
      runtime.count_event("repair.task_expired");
    }
    remove_job(key, job);
  }

  void remove_job(const JobKey& key, const std::shared_ptr<Job>& job) {
    if (const auto entry = jobs.find(key); entry != jobs.end() && entry->second == job) jobs.erase(entry);
  }

  RepairContext context;
  std::map<JobKey, std::shared_ptr<Job>> jobs;
  uint64_t next_sequence = 0;
  TaskScope scope{context.get_runtime()};
};

RepairWorker::RepairWorker(Runtime& runtime, RpcClient& rpc, LocalFragmentService& local_disks, RepairSettings settings)
    : state_(new State{.context = RepairContext(runtime, rpc, local_disks, settings)}) {}

RepairWorker::~RepairWorker() = default;

void RepairWorker::move_observations_to(wire::TransferReport& report) { state_->context.move_observations_to(report); }

size_t RepairWorker::count_running_tasks() const {
  return std::ranges::count_if(state_->jobs, [](const auto& entry) { return !entry.second->result; });
}

size_t RepairWorker::count_reads_in_progress() const { return state_->context.count_reads_in_progress(); }

Task<Result<Message<wire::ReconcileResponse>>> RepairWorker::reconcile(Message<wire::ReconcileRequest> request) {
  const wire::ReconcileRequest& body = request.body;
  CO_RETURN_IF_ERROR(check_traffic_class(body.traffic_class()));
  const JobKey key{.first = body.range().first(), .version = body.range().version(), .task_id = body.task_id()};
  if (body.is_cancelled()) {
    state_->cancel_job(key);
    co_return Message<wire::ReconcileResponse>();
  }
  for (const wire::DiskInfo& disk : body.disks()) state_->context.update_disk(disk);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Job> job, state_->find_or_start_job(key, body));
  const RepairSettings& settings = state_->context.get_settings();
  const TimePoint now = state_->context.get_runtime().now();
  job->expiry_time = now + settings.poll_timeout;
  job->task.set_traffic_class(body.traffic_class());
  const Duration max_reply_delay =
      body.max_reply_delay_ns() > 0 ? Duration(body.max_reply_delay_ns()) : Duration::max();
  co_await job->finished.wait(now + std::min(settings.reply_interval, max_reply_delay));

  Message<wire::ReconcileResponse> response;
  if (job->result) {
    state_->remove_job(key, job);
    CO_ASSIGN_OR_RETURN(response.body, *job->result);
  } else {
    job->task.describe_completed_part(response.body);
    response.body.set_is_running(true);
    response.body.set_partial_bytes(job->task.get_partial_bytes());
    response.body.set_written_bytes(job->task.get_written_bytes());
  }
  co_return response;
}

}  // namespace strew
