//! The scenes in which a newer value must stay, once more before the feature level is raised, on a kernel
//! that dates nothing, and with each connection on another thread than the last.

use crate::rig::{SETTING, Setting};
use crate::{clocks, giving_up, late, yielding};

macro_rules! in_other_settings {
    ($($module:ident::$scene:ident,)*) => {$(
        #[test]
        fn $scene() {
            crate::rig::for_each([Setting::OldLevel, Setting::BlindKernel, Setting::Threads], |setting| {
                println!("{setting:?}");
                SETTING.set(setting);
                $module::$scene()
            })
        }
    )*};
}

in_other_settings! {
    clocks::a_write_that_passes_an_abandoned_script_stays_whatever_its_date,
    late::no_kind_of_write_replaces_what_its_client_has_since_written_at_another_proxy,
    late::nor_does_one_whose_client_has_said_quit_or_whose_proxy_is_stopping,
    late::nor_does_one_whose_client_has_timed_out_while_the_proxy_was_paused,
    late::nor_does_one_whose_client_closes_just_after_reading_a_late_reply,
    late::a_hot_key_does_not_starve_the_write_of_a_distant_proxy,
    late::nor_does_a_watched_transaction_that_has_left_just_before_the_close,
    late::nor_does_one_whose_close_is_still_on_the_clients_machine,
    late::nor_does_a_pipeline_whose_close_got_stuck_while_the_proxy_was_paused,
    late::a_trade_that_was_given_up_has_no_effect_if_any_of_its_keys_has_since_been_replaced,
    late::no_write_overtakes_those_of_a_client_that_has_closed_at_once,
    late::no_write_overtakes_those_of_a_client_that_has_closed_while_it_was_not_being_read,
    late::no_write_overtakes_those_of_a_client_whose_close_a_busy_proxy_has_yet_to_read,
    late::nor_does_a_refusal_of_one_of_them_change_that_order,
    late::a_client_that_is_still_connected_is_never_refused,
    late::a_worker_that_has_timed_out_takes_no_later_job,
    late::a_large_value_that_was_given_up_at_a_paused_proxy_replaces_no_newer_one,
    yielding::a_client_that_has_closed_at_once_can_go_on_at_another_proxy,
    yielding::a_wait_that_a_paused_proxy_cannot_see_lets_no_write_replace_a_newer_one,
    yielding::nor_does_one_on_a_unix_socket_and_its_uncontested_write_runs,
    yielding::nor_does_a_waiting_write_whose_unix_socket_closes_during_a_pause,
    yielding::an_uncontested_write_whose_client_closes_at_a_paused_proxy_runs,
    yielding::what_reaches_a_full_socket_during_a_pause_is_no_sign_of_its_client,
    yielding::a_client_that_closes_without_reading_has_all_of_its_pipeline_run,
    giving_up::a_client_can_give_up_a_write_a_transaction_or_a_request_across_slots,
    giving_up::a_client_can_reset_its_connection_after_a_short_wait,
    giving_up::a_client_can_give_up_with_its_close_still_on_its_machine,
}
