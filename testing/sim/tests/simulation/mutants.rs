//! Each rule is broken on purpose, and the simulator must notice.

use crate::races::{self, setup, setup_in_memory};
use crate::stage::{threads, try_play, without_spares};
use crate::{
    circles, clocks, commits, convoys, cuts, dates, dead_logs, ends, events, exits, functions,
    handovers, hidden_pauses, jobs, juries, late, limits, losses, messages, old_stores, on_demand,
    once, pulses, racks, room, salvage, scars, second_ends, side_ports, steady_time, stranded,
    torn, trades, verdicts, witnesses, woken,
};
use scatterback_probes::Mutant;
use scatterback_sim::{Failure, Promise, Setup, Sweep, World, run_seed};
use std::sync::Mutex;

/// Random seeds catch the other mutants within a few hundred.
const SEEDS_MAX: u64 = 10_000;

/// The log's own tests catch these, in `lots.rs` and `model.rs`.
const OF_THE_LOG: [Mutant; 2] = [Mutant::ReviveUncopiedEntry, Mutant::DiscardAwaitsNoWrite];

type Script = (fn(u64) -> Setup, fn(&mut World));

/// For the mutants that chance takes too long to expose. Each script is also a test by itself.
fn script(mutant: Mutant) -> Option<Script> {
    use Mutant::*;
    if let Some(script) = script_for_side_ports(mutant) {
        return Some((side_ports::setup, script));
    }
    let script = match mutant {
        ReadWithoutLease | NoWaitForLease => races::master_wrongly_declared_dead_is_asked_at_once,
        ReadUnconfirmed | SealedBackupConfirms => {
            return Some((hidden_pauses::roomy, hidden_pauses::all_backups_are_sealed));
        }
        ConfirmByOneBackup => {
            return Some((
                hidden_pauses::roomy_without_spares,
                hidden_pauses::only_one_backup_is_sealed,
            ));
        }
        AnyProcessConfirms => {
            return Some((
                hidden_pauses::roomy_without_spares,
                hidden_pauses::backups_restart_during_a_hidden_pause,
            ));
        }
        ScarSparesAbsentKeys | ExpireUnderScar | SnapshotIgnoresScars => {
            return Some((scars::setup, scars::writes_are_lost));
        }
        ScarDropsTombstones | ServeBeforeScars => {
            return Some((scars::setup, scars::scarred_slot_changes_hands));
        }
        LostScarIsForgotten => return Some((scars::setup, scars::scar_is_lost)),
        TidyUnderScar => return Some((scars::setup, scars::decision_is_lost)),
        LostVerdictIsAbort => return Some((scars::setup, scars::verdict_is_lost)),
        LostVerdictLeavesNoScar => return Some((verdicts::setup, verdicts::keys_are_in_doubt)),
        EndedScarSparesReceipts => {
            return Some((scars::setup, scars::fast_clock_asks_after_the_ending));
        }
        EndedScarSparesVerdicts => {
            return Some((verdicts::setup, verdicts::home_ends_its_scars_first));
        }
        LostReceiptIsAbsent => {
            return Some((scars::setup, scars::receipt_from_a_fast_clock_is_lost));
        }
        FreeBesideAGuess => {
            return Some((
                salvage::setup,
                salvage::head_is_lost_after_writes_and_a_move,
            ));
        }
        GuessSalvagesNothing => {
            return Some((salvage::setup, salvage::head_is_lost_after_a_move));
        }
        Duel => return Some((events::watched, events::coordinators_lose_touch)),
        FirstAnswersAreQuick => {
            return Some((
                events::three_zones,
                events::new_coordinator_meets_slow_nodes,
            ));
        }
        RedirectWhenLate => return Some((events::watched, events::renewals_are_late)),
        RecoverOneByOne => return Some((events::three_zones, events::zone_loses_power)),
        AnySynopsisWillDo => return Some((circles::few, circles::last_heads_go_unreported)),
        SealAllFirst => return Some((circles::many, circles::master_with_a_will_crashes)),
        HeirsUnheard => {
            return Some((
                events::watched,
                events::master_crashes_as_another_machine_falls_silent,
            ));
        }
        RefusalProvesExit => return Some((exits::watched, exits::firewall_refuses_for_a_master)),
        ExitEndsSuccessor => return Some((exits::watched, exits::report_comes_after_a_restart)),
        ExitLiftsAllFences => {
            return Some((exits::watched, exits::recovery_master_of_a_zombie_exits));
        }
        ForgetWithoutDedupWatermark => {
            return Some((
                once::forgetful,
                once::write_is_repeated_after_its_receipt_was_dropped,
            ));
        }
        AppendAfterSeal => races::write_reaches_its_backups_after_the_seal,
        AppendAfterRestart => races::zombie_wakes_after_its_backups_restarted_and_gets_no_map,
        RaiseDeadMinOpenSegment | HeadCountsAtOnce => {
            races::zombie_opens_a_head_where_it_is_not_sealed
        }
        LeaseFromNewHeadAlone => races::zombie_is_renewed_by_its_new_head_alone,
        ProofLacksOneJuror | ToldSpareVotes => juries::replaced_backups_and_a_spare_answer_first,
        RestartedSpareVotes | SeatOutlivesNotice => {
            return Some((
                juries::with_notes,
                juries::replaced_backups_and_a_restarted_spare_answer_first,
            ));
        }
        EmptySpareVotes => juries::all_backups_of_the_next_head_are_wiped,
        EmptyHeadIsPassedOver => juries::head_after_an_empty_one_is_wiped,
        RebootedBackupTestifies => {
            return Some((setup_in_memory, juries::next_head_only_looks_empty));
        }
        ClosedBeforeSync => {
            return Some((
                setup_in_memory,
                juries::backups_close_a_head_and_lose_their_power,
            ));
        }
        NamesakeFences => {
            return Some((
                ends::five_nodes,
                ends::backups_of_a_head_without_writes_are_replaced,
            ));
        }
        ImageFences => return Some((ends::five_nodes, ends::master_is_replaced_by_its_image)),
        ReturnedDiskTestifies => {
            return Some((juries::with_rebalancing, juries::replaced_machines_return));
        }
        SlotsStayPiledUp => {
            return Some((room::with_rebalancing, |it| room::nodes_die_in_turn(it, 0)));
        }
        DamagedHeadIsFreed => |world: &mut World| juries::spares_head_is_damaged(world, false),
        RepairForgetsHead => |world: &mut World| juries::spares_head_is_damaged(world, true),
        NoDetours => crate::cut_links::master_crashes_while_three_jurors_lack_the_coordinator,
        ReturnFromNewHeir => woken::heir_dies_before_its_first_head_counts,
        HeirTestsNoLink => crate::cut_links::heir_gets_no_answer_to_a_read_by_any_route,
        ReadsTakeNoDetour => crate::cut_links::heirs_links_are_cut_during_its_replay,
        CoordinatorTestsNoLink => crate::cut_links::three_jurors_links_lose_large_messages,
        TradesTakeNoDetour => {
            return Some((trades::setup, trades::link_between_two_masters_is_cut));
        }
        LeaverAwaitsNoTurn => {
            return Some((
                crate::restarts::with_keys_everywhere,
                crate::restarts::second_node_stops_during_slow_moves,
            ));
        }
        LentSlotsAreAwaited => crate::restarts::last_slots_find_no_taker,
        SentSlotsHaveArrived => crate::restarts::last_chunks_are_slow,
        SpareCountsUntold => juries::spares_hold_the_next_head_and_are_told_nothing,
        SpareCountsWithoutHead => juries::spares_are_told_and_then_all_power_is_lost,
        RuledOutByTwoJurors => juries::master_reaches_only_two_jurors,
        LeaseFromTwoJurors => juries::master_is_cut_off_with_two_backups,
        WaitForEarliestGrant => juries::spares_renew_a_lease_just_before_the_seal,
        JuryIgnoresRacks => return Some((racks::uneven_racks, racks::larger_rack_is_killed)),
        CountPastAbandonedHead => {
            // Without spares, any one backup that was left behind proves the abandoned head.
            return Some((
                |seed| crate::stage::without_spares(setup(seed)),
                races::abandoned_head_stays_open_while_the_one_before_is_closed,
            ));
        }
        OpenFromEarlierIncarnation => races::open_is_repeated_to_a_wiped_backup,
        RecordEndUncopied => races::only_backup_with_the_chosen_end_is_wiped,
        FreeAboveMinOpenSegment => {
            return Some((
                |seed| without_spares(setup(seed)),
                races::two_old_disks_show_a_freed_head,
            ));
        }
        IgnoreMinOpenSegment => races::three_backups_that_were_cut_off_answer_first,
        BelieveAnyReplica => races::two_replicas_of_the_head_are_rotten,
        PublishBeforeSaved => races::cleaner_runs_while_nothing_can_be_saved,
        TombstoneDroppedWithSources => {
            races::recovery_master_deletes_a_key_and_dies_before_dropping_its_source
        }
        ExpiryWithoutWrite => steady_time::key_expires_unsaved_and_the_time_goes_back,
        ReviveSpentDates => steady_time::date_passes_unwritten_and_the_clocks_step_back,
        IgnoreExpiryWatermark => steady_time::key_expires_unwritten_and_the_time_goes_back,
        DeadlineUnconfirmed | IgnoreJurors => clocks::master_wakes_to_a_write_with_a_lifetime,
        MiddleOfSlowAnswers => crate::slow_time::founder_is_slow_to_hear,
        LifetimeFromLowerBound => crate::slow_time::pause_is_hidden_behind_slow_answers,
        ReportsTakeNoTime => crate::slow_time::heirs_of_a_lone_keeper_report_slowly,
        FoundOnSlowReports => crate::slow_time::first_reports_are_slow,
        ExpiryUnconfirmed => {
            return Some((
                steady_time::with_long_leases,
                steady_time::clock_leaps_after_the_jurors_have_answered,
            ));
        }
        KeepOwnTime => steady_time::clock_of_the_master_leaps,
        FirstClockDecides => steady_time::two_clocks_leap_and_answer_first,
        ForgetAnchors => crate::clock_steps::every_process_restarts_with_a_fast_clock,
        CalendarStepsAhead => steady_time::dates_are_named_while_the_clocks_step,
        TrustOwnClock => clocks::master_jumps_either_way,
        ServeWithoutTime => clocks::all_restart_and_one_is_fast,
        WatchOutlivesAssignment => races::watched_slot_leaves_and_returns,
        ReplayOtherAssignments => {
            return Some((
                races::setup_nearly_empty,
                races::slot_moves_away_loses_keys_and_returns,
            ));
        }
        SavedReadTrustsReplay => races::key_is_read_behind_an_unsaved_write_during_replay,
        SegmentsInOrderOfId => on_demand::log_that_was_replayed_out_of_order_is_read,
        FirstHitWins => on_demand::old_value_lies_in_the_segment_that_is_searched_first,
        HitOfAnyEpoch => {
            return Some((
                races::setup_nearly_empty,
                on_demand::slot_has_been_in_the_log_before,
            ));
        }
        BelieveAnyDirectory => on_demand::every_directory_is_rotten,
        NoDirectoryScrubbing => on_demand::wrong_directories_with_good_checksums_lie_for_long,
        UncheckedBlock | UnreadableIsAbsent => on_demand::two_replicas_of_each_block_are_rotten,
        LookUpPastTheEnd => on_demand::one_backup_has_a_write_beyond_the_end,
        RestoreWithoutLease => on_demand::recovery_master_is_deposed_while_it_answers_on_demand,
        ExpireDuringReplay => on_demand::expired_version_is_replayed_long_before_its_successor,
        ServeBeforeCopies => return Some((handovers::few_keys, handovers::crash_loop)),
        EndWithoutHighestNumber => {
            return Some((second_ends::setup, |world| {
                second_ends::write_around_a_later_head(world, true)
            }));
        }
        WokenKeepsUnsaved => woken::writes_lie_beyond_the_end,
        WokenSkipsTheEnd => woken::unsaved_writes_lie_before_the_end,
        WokenHasNoDoubts => woken::cleaner_takes_what_unsaved_writes_replaced,
        ImageLacksDeadKeys => crate::restarts::key_was_deleted_before_a_restart,
        HeirKeepsItsWrites => woken::heir_changes_every_kind_of_key,
        DropSourcesUnlinked => woken::master_dies_while_its_segments_are_not_linked,
        ReturnDespiteGap => woken::master_wakes_after_a_loss_was_accepted,
        HeirTrustsItsList => crate::standing_heirs::heir_misses_the_last_briefs,
        WarmDirectoryById => crate::standing_heirs::end_is_longer_than_the_briefed_head,
        WarmForAnySlot => crate::standing_heirs::heir_has_loaded_other_slots,
        IgnoreAuthor => woken::inherited_segments_are_searched_on_demand,
        WriteIgnoresReservation => return Some((jobs::setup, jobs::write_meets_a_job)),
        FunctionsAnsweredEarly => functions::one_node_gets_its_maps_late,
        FunctionsNeedNoSlot => crate::functions::a_node_is_cut_off_and_called_without_keys,
        FunctionsIgnoreTheDead => functions::a_master_is_cut_off_with_its_backups,
        FunctionsWithoutReceipts => functions::a_change_in_doubt_is_taken_back,
        FunctionsNeverLate => functions::a_client_leaves_at_once,
        FunctionsOverwritten => functions::all_nodes_load_at_once,
        ExpireLent => return Some((jobs::setup, trades::list_expires_under_a_trade)),
        SurveySkipsPages => torn::sound_and_torn_collections_are_written,
        MergeEndsBeforeSaved => {
            return Some((
                trades::four_machines,
                crate::dropped_writes::merge_meets_deletes_that_are_dropped,
            ));
        }
        KeepStrandedWrites | TellOfDroppedWrites => {
            return Some((trades::four_machines, trades::one_of_four_machines_fails));
        }
        JobIgnoresWatermark => {
            return Some((
                jobs::setup,
                jobs::key_expires_under_a_job_while_writes_are_refused,
            ));
        }
        ExpireReserved => return Some((jobs::setup, jobs::key_expires_under_a_job)),
        UnfetchedDecisionIsAbsent | TidyDuringReplay | DropDecisionEarly | SweepWrittenAhead => {
            return Some((commits::setup, commits::master_dies_at_each_step));
        }
        VoteWithoutLoan
        | VoteBeforeSaved
        | TellCommitBeforeSaved
        | ForgetVerdictEarly
        | RunningCountsAsAborted
        | ReadPastPromise => {
            return Some((trades::setup, trades::players_pay_each_other_amid_faults));
        }
        RiderBreaksNoWatch => return Some((trades::setup, convoys::riders_watch_one_key)),
        RiderSeesNoEarlierWrite => {
            return Some((Setup::for_convoys, scatterback_sim::storm_of_convoys));
        }
        ConvoyIgnoresReceipt => return Some((trades::setup, convoys::rider_is_settled)),
        RidersAreNeverLate => return Some((trades::setup, convoys::rider_is_abandoned)),
        CutIgnoresMoves | InstantIgnoresVerdicts => {
            return Some((trades::setup, cuts::masters_leave_amid_trades_and_snapshots));
        }
        ServeTornTrades => cuts::half_of_a_finished_trade_is_lost,
        KeepTornCollections => torn::collection_is_torn,
        ServeTornTransactions => torn::transactions_are_scattered_and_torn,
        ChangeDropsTies => torn::half_of_a_transfer_is_changed_and_the_other_is_lost,
        GiveUpUnannounced => torn::owner_does_not_hear_of_the_gap,
        ScanDuringReplay => on_demand::keys_are_counted_before_the_replay,
        SettleWithoutEntry => {
            return Some((
                stranded::crowdable,
                stranded::full_recovery_master_is_asked_for_every_key,
            ));
        }
        MessageBeforeSaved => messages::script_publishes_and_its_master_dies,
        OffersNeedNoVouching => messages::receiver_hides_a_pause,
        CountsAreSentOnce => crate::counts::confirmation_with_counts_is_lost,
        RepeatsAreSilent => crate::messages_kept::repeat_comes_to_a_new_feed,
        LateBeforeSaved => dates::rival_is_lost_with_its_master,
        AwaitsBeyondLease => messages::dead_node_sends_after_a_pause,
        NewHomeKnowsAll | RollCallAsksNobody => messages::home_dies_while_messages_flow,
        NoIntroduction
        | EpochSettlesAtOnce
        | ConfirmWithoutLease
        | ConfirmBeforeDelivery
        | BatchesAreSentOnce
        | BatchesSkipGaps
        | NoWitnesses
        | WitnessesNeverDie
        | DeadNodeKeepsSubscribers
        | ReceiptLacksMessages
        | ResentMessagesRepeat
        | ResentMessagesComeLate
        | OneFeed
        | LeavingAsksNobody
        | NewFeedCountsAtOnce
        | NewFeedPassesOld => {
            return Some((
                crate::messages_kept::setup,
                crate::messages_kept::script_for(mutant),
            ));
        }
        MigrateBeforeSaved => races::slot_is_migrated_with_an_unsaved_write_and_both_sides_die,
        ForgetRenaming => races::power_is_lost_while_only_the_journal_names_the_head,
        ReuseDirtyJournal => races::power_is_lost_while_only_the_journal_is_synced,
        TruncateJournal => crate::unproven::power_fails_during_start_ups,
        JournalEndsAtDamage => races::power_is_lost_after_the_journals_have_rotted,
        ForgetFailedSync => crate::failed_disks::backups_die_as_their_syncs_fail,
        LeaveFailedSync => crate::failed_disks::backups_restart_after_failed_syncs,
        DisksNeverFail => {
            return Some((
                crate::failed_disks::patient,
                crate::failed_disks::two_disks_hang_and_later_two_servers_die,
            ));
        }
        ConvictUnheard => return Some((pulses::setup, pulses::only_other_nodes_miss_a_pulse)),
        ConvictOnOldReports => {
            return Some((pulses::setup, pulses::reports_wait_for_a_busy_coordinator));
        }
        NoOwnPatience => return Some((pulses::setup, pulses::one_machine_keeps_stalling)),
        NeverPatient => {
            return Some((
                pulses::setup,
                pulses::ever_longer_stalls_hit_one_node_after_another,
            ));
        }
        IgnoreRacks => return Some((racks::four_racks, racks::rack_is_destroyed)),
        ReplayedGarbageWaits => {
            return Some((
                room::one_slot,
                dead_logs::heir_is_overwritten_before_its_copies,
            ));
        }
        CopiesJoinOneByOne | KeepUnlisted => {
            return Some((
                dead_logs::one_slot,
                dead_logs::heir_dies_in_the_middle_of_its_copies,
            ));
        }
        AllLogsShareTheLastRoom => {
            return Some((
                dead_logs::setup,
                dead_logs::everything_restarts_again_and_again,
            ));
        }
        NoRoomIsAFailure => {
            return Some((
                dead_logs::setup,
                dead_logs::one_disk_is_fullest_while_copies_are_refused,
            ));
        }
        RepairsTakeTheReserve => {
            return Some((
                dead_logs::eight_nodes,
                dead_logs::node_is_lost_on_fuller_disks,
            ));
        }
        NoRoomForRepairs => {
            return Some((
                dead_logs::setup,
                dead_logs::one_node_is_lost_and_another_crashes,
            ));
        }
        KeepSupersededSources => {
            return Some((
                limits::much_data,
                dead_logs::restarts_come_just_as_the_copies_end,
            ));
        }
        InheritedBeforeCopied => {
            return Some((
                dead_logs::one_slot,
                dead_logs::two_heirs_die_before_their_copies_end,
            ));
        }
        StuckLogKeepsItsTurn => {
            return Some((
                dead_logs::eight_nodes,
                dead_logs::one_of_two_logs_cannot_be_replayed,
            ));
        }
        NoSourceRepair => races::source_loses_one_disk_after_another,
        IgnoreDiskLimit => return Some((limits::slow_disks, limits::recovery_on_slow_disks)),
        NoDiskCleaning => limits::one_key_is_overwritten_for_long,
        IgnoreGrowthLimit => {
            return Some((
                limits::small_memories,
                limits::cluster_is_filled_and_loses_two_masters,
            ));
        }
        LimitOnLiveBytes => {
            return Some((room::rebalancing, room::clients_write_while_slots_go_home));
        }
        CopiesAlwaysGiveWay => {
            return Some((room::one_slot, room::replayed_keys_are_overwritten_for_long));
        }
        StopWithoutCheckpointing => {
            return Some((losses::in_memory, losses::power_is_lost_after_a_clean_stop));
        }
        OlderSegmentsNeverWait => {
            return Some((
                room::one_small_slot,
                room::deletions_are_slow_to_be_replayed,
            ));
        }
        ReplayNeverBorrows => {
            return Some((room::many_keys, room::full_slot_has_many_tombstones));
        }
        NoRoomKeptForHead => {
            return Some((room::one_small_slot, room::each_owner_fills_the_same_room));
        }
        MoveWhileOverloaded => {
            return Some((
                crate::overload::rebalancing,
                crate::overload::slots_are_due_to_move,
            ));
        }
        LateManifestIsNotAwaited => {
            return Some((room::one_small_slot, room::newer_manifest_is_late));
        }
        LiveSourcesNeverWait => {
            return Some((room::one_small_slot, room::slot_is_refilled_during_a_move));
        }
        OlderSourcesNeverWait => {
            return Some((
                room::one_small_slot,
                room::slot_is_refilled_between_two_deaths,
            ));
        }
        SettledBeforeMigrated | ShedOwnWrites => {
            return Some((
                stranded::crowdable,
                stranded::first_recovery_master_is_slow_to_migrate,
            ));
        }
        SkipSourcesForGood => {
            return Some((
                crate::failback::setup,
                crate::failback::recovery_master_dies_while_sending_slots_home,
            ));
        }
        WriteBelowSkippedSource => {
            return Some((
                crate::failback::setup,
                crate::failback::idle_recovery_master_dies_before_its_first_chunk,
            ));
        }
        AnyFinalHeadIsWhole => {
            return Some((ends::without_notes, ends::old_disks_are_restarted_twice));
        }
        NoteOutlivesClose => {
            return Some((
                ends::by_default,
                ends::old_disk_and_untold_spares_show_a_closed_head,
            ));
        }
        SkipPrefixCheck => ends::disk_puts_a_later_record_in_the_last_place,
        DropSourcesUnmarked => ends::disks_go_back_to_before_a_takeover_ended,
        FreeBeforeSynced => {
            return Some((
                losses::in_memory,
                ends::power_takes_a_write_that_a_replay_has_met,
            ));
        }
        ReadBeforeCounterIsHeard => {
            return Some((
                ends::by_default,
                old_stores::only_the_new_owner_is_told_of_the_end,
            ));
        }
        SaveBeforeCounterIsHeld => old_stores::store_goes_back_just_after_a_change_of_head,
        AdmitUnannounced => {
            return Some((
                old_stores::with_one_master,
                old_stores::nodes_return_unknown_to_most,
            ));
        }
        IgnoreDurableMark => losses::all_three_disks_of_a_head_go_back,
        SkipConfirmation => {
            return Some((
                losses::confirming,
                losses::all_three_disks_of_a_head_go_back_unreported,
            ));
        }
        LateWatermark => losses::all_three_disks_of_a_head_are_cut_short_and_have_old_journals,
        IgnoreOldStore => losses::store_goes_back,
        TrustStoreUnasked => losses::store_goes_back_and_an_empty_node_answers_first,
        MergeOvertakesFold => crate::patches::first_merge_never_gets_its_copies,
        LookupSkipsPatches => crate::patches::patches_in_many_segments_are_read_on_demand,
        ServeBeforePatched => crate::patches::recent_segments_are_replayed_and_an_old_one_is_not,
        RunLateWrites => late::write_is_overtaken_at_its_master,
        NoDeadline | OneDateForAll | RecordRunTime => dates::abandoned_writes_meet_no_fault,
        RefuseWhatIsForgotten | NoOpLeavesNoDate | DropEarlierDates | JudgeUnsettled => {
            dates::abandoned_writes_meet_crashes
        }
        DatesNeverLag => {
            return Some((
                late::without_pulses,
                dates::master_hides_a_pause_and_crashes,
            ));
        }
        TracesAreForgotten => dates::trace_is_dropped_before_crashes,
        FlushLeavesNoDate => dates::flush_is_followed_by_crashes,
        NoMargin => return Some((dates::drifting, dates::master_has_a_slow_crystal)),
        HeirTrustsDates => {
            return Some((
                dates::fourteen_without_pulses,
                dates::master_and_jurors_hide_a_pause,
            ));
        }
        TakenOnlyCounts => dates::member_is_popped,
        ForgottenFieldsRun => dates::field_is_written_again_before_a_crash,
        OverwriteHasGrace | TrustDoorsClock => dates::client_goes_on_at_once_at_a_door_that_lags,
        EntryTrustsDoorsClock => dates::door_lags_before_a_crash,
        NoKeeping => dates::repeat_meets_a_hot_key,
        IgnoreEarlierOwner => late::write_is_overtaken_before_a_crash,
        ForgetOldWrites => late::write_is_overtaken_long_ago,
        StampOutlivesPause => {
            return Some((
                late::without_pulses,
                late::older_write_comes_before_the_backups_show_a_pause,
            ));
        }
        OvertakeDeparted => {
            return Some((
                late::without_pulses,
                late::a_client_goes_on_without_its_reply,
            ));
        }
        WaitLastsUntilNoticed => return Some((late::patient, late::master_stalls_before_a_close)),
        PopWithoutLook => late::waiter_is_left_by_a_silent_proxy,
        RemovalPassesWaiter => late::waiter_returns_from_a_paused_proxy,
        OvertakeRefused => late::pipeline_meets_a_slow_replay,
        TrustHeadAfterReboot => return Some((setup_in_memory, races::power_is_lost_everywhere)),
        _ if let Some(it) = script_for_witnesses(mutant) => {
            return Some((hidden_pauses::roomy, it));
        }
        _ => return Some((crate::clock_stage::level_8, script_at_level_8(mutant)?)),
    };
    Some((setup, script))
}

fn script_for_witnesses(mutant: Mutant) -> Option<fn(&mut World)> {
    use Mutant::*;
    Some(match mutant {
        SealedWitnessVouches | WitnessLagsBehindSeal => witnesses::all_are_sealed,
        TwoWitnessesDo => witnesses::one_is_sealed,
        EarlierQuestionDoes => witnesses::answers_are_repeated,
        AnyProcessVouches => witnesses::witnesses_restart,
        ConsentForAnyWitnesses => witnesses::names_are_of_an_earlier_head,
        ConsentForAnyLog => witnesses::names_are_of_another_log,
        ConsentLasts => witnesses::questions_are_lost,
        WitnessesOfNewestHead => witnesses::end_is_the_older_of_two_heads,
        WitnessesOfOldestHead => witnesses::end_is_the_newer_of_two_heads,
        WitnessClocksIgnored => witnesses::key_expires_in_a_longer_hidden_pause,
        LeewayIgnoresDeadlines => witnesses::key_expires_in_a_hidden_pause,
        LeewayIgnoresShownTime => witnesses::lifetime_is_read_after_a_short_pause,
        ConfirmIgnoresCorrection => witnesses::clock_is_corrected_after_a_longer_pause,
        _ => return None,
    })
}

fn script_for_side_ports(mutant: Mutant) -> Option<fn(&mut World)> {
    use Mutant::*;
    Some(match mutant {
        SidePortUsesOldAnswers => side_ports::all_witnesses_are_sealed,
        SidePortHearsTwo => side_ports::one_witness_is_sealed,
        SidePortIgnoresClocks => side_ports::key_expires_in_a_hidden_pause,
        SidePortShowsUnsaved => side_ports::write_is_not_saved,
        SidePortExpiresKeys => side_ports::expiry_is_not_saved,
        SidePortPassesOwnWrite => side_ports::read_follows_its_own_write,
        SidePortServesAnySlot => side_ports::slot_is_anothers,
        SidePortReadsUnsettled => side_ports::heir_has_yet_to_replay,
        _ => return None,
    })
}

fn script_at_level_8(mutant: Mutant) -> Option<fn(&mut World)> {
    use Mutant::*;
    Some(match mutant {
        LowerExpiryWatermarkAtOnce => clocks::watermark_runs_into_the_future,
        CountOnlyClocksThatAreUp => clocks::fast_clocks_are_alone_after_a_restart,
        IgnoreLaterTime => clocks::master_is_paused_unawares_and_not_missed,
        IgnoreSplitTime => clocks::fast_clocks_creep_while_right_machines_are_down,
        FollowAnyStep => crate::clock_steps::time_server_errs_while_nodes_restart_in_turn,
        ForgetHeardTime => crate::clock_steps::most_nodes_restart_into_a_step,
        CoordinatorsForgetTime => crate::clock_steps::nodes_restart_fast_while_the_last_is_paused,
        TakeLateReportOfTime => crate::clock_steps::late_ping_meets_a_restart,
        IgnoreTimeOfStandbys | AwaitNoStandby => crate::clock_steps::standby_loses_the_takeover,
        HearsayIgnoresWallClock => crate::clock_steps::coordinators_drift_while_all_nodes_are_down,
        ForgetTrialOfTime => crate::clock_steps::most_nodes_restart_again_after_a_fast_start,
        FollowBriefStepBack => crate::clock_steps::clocks_step_back_and_return,
        ForgetClockStep => crate::clock_steps::everything_restarts_after_a_step,
        _ => return None,
    })
}

fn hunt(mutant: Mutant) -> Option<(u64, Failure)> {
    if let Some((setup, script)) = script(mutant) {
        Mutant::activate(Some(mutant));
        let caught = try_play(setup, script).err();
        Mutant::activate(None);
        return caught;
    }
    let sweep = Sweep {
        seeds: 0..SEEDS_MAX,
        threads: threads(),
        mutant: Some(mutant),
        failures_max: 1,
    };
    sweep
        .run(|_, _| ())
        .failures
        .into_iter()
        .find(|(seed, _)| run_seed(*seed).is_ok())
}

#[test]
fn every_mutant_is_caught() {
    let escapes = |&mutant: &Mutant| {
        let caught = hunt(mutant);
        let verdict = caught
            .as_ref()
            .map(|(seed, failure)| format!("seed {seed} breaks {:?}", failure.broken));
        println!("{mutant:?}: {}", verdict.as_deref().unwrap_or("escaped"));
        // A panic may be the script's own, and shows no harm to a client.
        caught.is_none_or(|(_, failure)| failure.broken == Promise::NoPanic)
    };
    // For example, MUTANTS=FirstHitWins,UncheckedBlock hunts only those.
    let chosen = std::env::var("MUTANTS").ok();
    let is_chosen = |mutant: &Mutant| {
        let name = format!("{mutant:?}");
        (chosen.as_ref()).is_none_or(|names| names.split(',').any(|it| it == name))
    };
    let chosen = Mutant::ALL.iter().copied().filter(is_chosen);
    let chosen = chosen.filter(|it| !OF_THE_LOG.contains(it));
    let (scripted, swept): (Vec<_>, Vec<_>) = chosen.partition(|&it| script(it).is_some());
    // A sweep has threads of its own.
    let escaped = Mutex::new(Vec::from_iter(swept.into_iter().filter(escapes)));
    let queue = Mutex::new(scripted);
    let work = || {
        let next = || queue.lock().unwrap().pop();
        let found: Vec<_> = std::iter::from_fn(next).filter(escapes).collect();
        escaped.lock().unwrap().extend(found);
    };
    std::thread::scope(|scope| (0..threads()).for_each(|_| drop(scope.spawn(work))));
    assert_eq!(escaped.into_inner().unwrap(), []);
}
